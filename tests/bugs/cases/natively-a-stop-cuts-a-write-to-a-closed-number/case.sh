# Class: lost-data
# Shows: the limit `failed-adoption-cuts-write-to-closed-number` with Linux alone. SIGSTOP and SIGCONT stand in the place of `adopt`.
# Control: with no stop all of it is written.
here=$here/../failed-adoption-cuts-write-to-closed-number
build job
start() { "$dir/job" >out & pid=$!; within 20 grep -q '^1 .* 0x100000 ' /proc/$pid/syscall || unsure "it does not wait in write"; }
start; touch go; ends 20 $pid && [ $status = 0 ] || unsure "the control failed"; rm go
start
kill -STOP $pid; within 20 grep -q '^State:.T' /proc/$pid/status || unsure "it did not stop"
kill -CONT $pid; touch go
ends 20 $pid || unsure "it did not end"
[ $status = 1 ] || bug "Linux wrote it all, so the limit is ours"
holds "natively too: $(cat out)"
