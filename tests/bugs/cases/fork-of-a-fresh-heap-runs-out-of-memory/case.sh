# Class: lost job
# Promise: docs/children.md: a forked child has "a minute more if there is no room for a copy".
# Shows: the heap grows from 40% to 60% of the cluster just before a fork. The launcher's figures are a heartbeat old, so it believes that a copy would fit.
#   A child that takes 0.3 s to get to execve is given one, and the job halts for want of memory. It has four tries, since a heartbeat may come in time.
# Limit: 180
build job
said=$(timeout 150 "$ts" run -n 3 --memory-per-node 68M -- "$dir/job"); status=$?
[ "$status $said" = "0 done" ] && holds "the commands ran"
[ $status = 124 ] && unsure "it was too slow"
bug "status $status: fork and execve ended the job"
