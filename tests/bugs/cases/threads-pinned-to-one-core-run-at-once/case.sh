# Class: wrong answer
# Promise: as on Linux, where threads that are pinned to one core take turns, so that one instruction needs no lock
# Shows: two threads are pinned to one core, and count in one word with an `inc` that has no lock. Counts are lost. The status is 0.
# Seen: at 13fc655 and 482b062. Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(nproc)" -ge 2 ] || unsure "needs two cores"
[ "$(timeout 20 "$dir/job")" = '0' ] || unsure "it fails natively"
found=$(timeout 60 "$ts" run --nodes 1 -- "$dir/job")
status=$?
[ "$status:$found" = '0:0' ] && holds "it did as it does natively"
bug "status $status, and $found counts were lost"
