# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program was adopted while it waited inside a message of a `recvmmsg` with MSG_WAITALL, which returned that message short.
#   A `sendmmsg` of 512 messages returned a short count after an adoption that failed.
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
[ $status = 0 ] || bug "$(cat out)"

here=$here/../failed-adoption-cuts-sendmmsg-short
mv "$dir/job" "$dir/receiver"; build job
"$dir/job" 512 >sent & pid=$!
within 20 grep -q '^307 ' /proc/$pid/syscall || unsure "it does not wait in sendmmsg"
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
touch go1 go2
ends 30 $pid || unsure "it did not end"
[ $status = 0 ] || bug "$(cat sent)"
holds "the messages were whole"
