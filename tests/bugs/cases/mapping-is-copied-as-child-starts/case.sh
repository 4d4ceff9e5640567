# Class: wrong answer
# Promise: docs/children.md: a small mapping is direct while a child is running
# Shows: one thread starts a child while another makes much use of a small mapped file. The program misses what the child writes there.
# Control: the native run, which is checked first.
# Limit: 120
build job
[ "$(timeout 20 "$dir/job")" = 0 ] || unsure "it fails natively"
found=$(timeout 90 "$ts" run --nodes 1 -- "$dir/job")
status=$?
[ "$status:$found" = 0:0 ] && holds "it saw every write"
bug "status $status, and it missed $found of 10 writes"
