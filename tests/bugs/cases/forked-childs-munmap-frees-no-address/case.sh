# Class: wrong answer
# Promise: docs/compatibility.md: `munmap` is supported in full
# Shows: just after a `fork`, the child unmaps a page. It then cannot map another there, and calls that ask find the page still mapped.
# Seen: every time. Control: the native run (part of this case).
build job
[ "$("$dir/job")" = yyyyyyyy ] || unsure "the native run failed"
said=$("$ts" run --nodes 2 -- "$dir/job"); status=$?
[ "$status $said" = "0 yyyyyyyy" ] && holds "the page had gone each time" || bug "status $status: $said"
