# Class: lost data
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: a program that plainly cannot be adopted, since it has an eventfd, is stopped all the same. Its `sendmmsg` returns a short count.
# Limit: 90
build job
"$dir/job" >out & pid=$!
within 20 grep -q '^307 ' /proc/$pid/syscall || unsure "it does not wait in sendmmsg"
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
touch go
ends 20 $pid || unsure "it did not end"
[ $status = 0 ] && holds "all of it was sent"
bug "$(cat out)"
