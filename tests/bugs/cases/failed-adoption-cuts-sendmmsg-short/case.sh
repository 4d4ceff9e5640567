# Class: lost data
# Promise: docs/adopting.md: "If it does not work, the program goes on"
# Shows: an adoption is refused half way through one blocking `sendmmsg`, which returns a short count. By reading, so do `splice`,
#   `copy_file_range` and `recvmmsg`, also if the adoption works. Control: with no adoption (part of this case) all of it is sent.
# Cause: the code of `sys/src/frozen/rest.rs` makes one call and adds one count. The rest of a `sendmmsg` needs two calls, and a length for each message.
# Limit: 90
build job
touch go; "$dir/job" || unsure "the control failed"; rm go started
"$dir/job" >out & pid=$!
within 20 grep -q '^307 ' /proc/$pid/syscall || unsure "it does not wait in sendmmsg"
"$ts" adopt $pid -n 2 --job-dir refused; [ $? = 125 ] || unsure "it was not refused"
touch go
ends 20 $pid || unsure "it did not end"
[ $status = 0 ] && holds "all of it was sent"
bug "$(cat out)"
