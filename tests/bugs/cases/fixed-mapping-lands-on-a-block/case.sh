# Class: wrong answer
# Promise: docs/promises.md, promise 1: "Every load returns the latest store to that address"
# Shows: a program maps a page with MAP_FIXED at an address of its own choice. Natively nothing is there. Here it is inside a block that `malloc`
#   gave, whose content is lost, and the status is 0. A halt that names --no-allocator is a legitimate fix.
# Cause: `heaps::guard` lets a program map over its own blocks, and cannot tell whether it meant to. Fix: keep the heaps where Linux puts
#   mappings of its own choice, so that no program can count on those addresses.
# Seen: at 13fc655, and since. Control: natively.
build hit
at=$("$ts" run --nodes 1 -- "$dir/hit") || unsure "the program did not run"
[ "$("$dir/hit" "$at")" = "0 wrong" ] || unsure "it fails natively"
said=$("$ts" run --nodes 1 -- "$dir/hit" "$at" 2>"$dir/err"); status=$?
[ $status = 125 ] && grep -q -e --no-allocator "$dir/err" && holds "the job halted"
[ "$status $said" = "0 0 wrong" ] || bug "the status was $status, with \"$said\""
holds "the block was left alone"
