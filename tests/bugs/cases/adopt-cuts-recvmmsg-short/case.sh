# Class: lost data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end
# Shows: a program is adopted half way through a blocking `recvmmsg`, which returns a short count. By reading, so do `splice` and `copy_file_range`,
#   and after a failed adoption a `sendmmsg` that had over 256 messages to go. Each count is true, and a program that looks at it loses nothing.
# Cause: `adopt/src/transfers.rs` does not know these calls.
# Tried: `sendmmsg` is mended so. But an interrupted `recvmmsg` also leaves the interruption in its socket as the next call's error, and has a
#   time-out of its own. What a `splice` would have moved depends on what its pipe held, so a call for the rest might wait for ever.
# Limit: 90
build job
"$dir/job" >out & pid=$!
within 20 grep -q '^299 ' /proc/$pid/syscall || unsure "it does not wait in recvmmsg"
"$ts" adopt $pid -n 2 --job-dir job.d 2>"$dir/said" &
within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
touch go
ends 30 $pid || unsure "it did not end"
[ $status = 0 ] && holds "both were received"
bug "$(cat out)"
