# Class: hang
# Promise: docs/children.md: each access to shared memory "takes about a quarter of a millisecond"
# Shows: two threads keep adding to a shared counter, and a forked child adds to it in a loop of compare-and-swap. It hardly ever wins.
# Cause: the child's load and its swap each take a trip to the word's node, and the threads change the word in between.
# Control: the native run (part of this case).
# Limit: 90
[ "$(nproc)" -ge 3 ] || unsure "needs three cores"
build job
[ "$(timeout 30 "$dir/job")" = done ] || unsure "the native run failed"
said=$(timeout 50 "$ts" run -n 1 -- "$dir/job"); status=$?
[ "$status $said" = "0 done" ] && holds "the child had its turns"
bug "status $status: $said"
