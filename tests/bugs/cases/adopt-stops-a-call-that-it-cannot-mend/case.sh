# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program was adopted while it waited inside a message of a `recvmmsg` with MSG_WAITALL, which returned that message short.
# Limit: 90
here=$here/../adopt-cuts-a-message-short
build job
touch enter go; "$dir/job" || unsure "the control failed"; rm go
"$dir/job" >out & pid=$!
within 20 grep -q '^299 ' /proc/$pid/syscall || unsure "it does not wait in recvmmsg"
"$ts" adopt $pid -n 2 --job-dir job.d 2>"$dir/said" &
within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
touch go
ends 30 $pid || unsure "it did not end"
[ $status = 0 ] && holds "the message was whole"
bug "$(cat out)"
