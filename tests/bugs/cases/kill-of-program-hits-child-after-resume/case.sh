# Class: wrong answer
# Promise: as on Linux, a command's `kill $PPID` signals the program that started it
# Shows: a job with a forked child is resumed by a launcher that happens to have that child's old pid, as in a new container. A command's signal for its parent went to the child.
# Limit: 90
needs unshare
unshare -rpf --mount-proc true || unsure "needs a pid namespace"
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -rpf --mount-proc --kill-child bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
build job
"$ts" run -n 2 --job-dir "$dir/job.d" -- "$dir/job" "$dir/go" & job=$!
within 20 test -s child || unsure "it did not start"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "it did not stop"
read -r child <child; touch "$dir/go"
is_alone() { set -- /proc/[0-9]*; [ $# = 1 ]; }
# This counter is the namespace's own.
within 20 is_alone && echo $((child - 1)) >/proc/sys/kernel/ns_last_pid || unsure "cannot choose a pid"
"$ts" resume "$dir/job.d" & job=$!
[ $job = $child ] || unsure "the launcher has another pid"
ends 30 $job || bug "nobody got the signal"
[ $status = 0 ] && holds "the program got the signal"
[ $status = 3 ] && bug "the child got the program's signal"
unsure "status $status"
