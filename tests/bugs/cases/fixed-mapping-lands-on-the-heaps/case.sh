# Class: wrong answer
# Promise: docs/promises.md, promise 1: "Every load returns the latest store to that address"
# Shows: a program maps a table at an address of its own choice, with MAP_FIXED. Natively nothing is there. Here our allocator has reserved it,
#   and later gives the same memory out, so the table is overwritten and the status is 0. A halt that names --no-allocator is a legitimate fix.
# Seen: at 13fc655 at 36 TiB, and at 10 TiB once the heaps had moved. Control: to map over a block that `malloc` gave must still work.
build table
[ "$("$ts" run --nodes 1 --no-allocator -- "$dir/table")" = "0 wrong" ] || bug "a program cannot map over its own block"
for place in "0xa0000000000 1024" "0xa0012345000 8" "0xa0016609000 1" "0x240000000000 1024"; do
  said=$("$ts" run --nodes 1 -- "$dir/table" $place 2>"$dir/err"); status=$?
  if [ $status = 125 ] && grep -q -e --no-allocator "$dir/err"; then
    said=$("$ts" run --nodes 1 --no-allocator -- "$dir/table" $place); status=$?
  fi
  [ "$status $said" = "0 0 wrong" ] || bug "at ${place% *} the status was $status, with \"$said\""
done
holds "each table was left alone, or the job halted"
