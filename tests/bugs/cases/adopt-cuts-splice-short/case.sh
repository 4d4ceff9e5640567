# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program is stopped for adoption half way through a blocking `splice`, which returns a short count. By reading, so do `copy_file_range`,
#   a `recvmmsg` with MSG_WAITALL inside a message, and after a failed adoption a `sendmmsg` that had over 256 messages to go.
#   Each count is true, and a program that looks at it loses nothing. Control: with no adoption (part of this case) all of it is sent.
# Cause: `adopt/src/transfers.rs` does not know these calls.
# Tried: `sendmmsg` and `recvmmsg` are mended so. What a `splice` would have moved depends on what its pipe held, so a call for the rest might wait for ever.
# Limit: 90
build job
touch go; "$dir/job" || unsure "the control failed"; rm go
"$dir/job" >out & pid=$!
within 20 grep -q '^275 ' /proc/$pid/syscall || unsure "it does not wait in splice"
"$ts" adopt $pid -n 2 --job-dir job.d 2>"$dir/said" &
within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
touch go
ends 30 $pid || unsure "it did not end"
[ $status = 0 ] && holds "all of it was sent"
bug "$(cat out)"
