# Class: wrong answer
# Promise: as on Linux, where a named semaphore is one for all who open it
# Shows: the program holds a named semaphore, and a program that it had started takes it too. Then that one posts another, and the program is not woken.
# Control: the native run (part of this case).
# Limit: 60
build job
[ "$("$dir/job")" = "excluded woken" ] || unsure "the native run failed"
said=$(timeout 40 "$ts" run -n 2 -- "$dir/job"); status=$?
[ "$status $said" = "0 excluded woken" ] && holds "both had the same semaphores"
bug "status $status: $said"
