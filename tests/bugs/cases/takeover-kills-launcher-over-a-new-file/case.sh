# Class: broken promise
# Promise: docs/failures.md: "A launcher that wakes after that halts, and changes nothing." docs/files-and-failures.md lists when it is killed instead.
# Shows: the job has made a file with O_APPEND since its checkpoint, which nobody else has open. A takeover kills the paused launcher, so that its status is 137 and not 125. b3363f6 did not.
# Control: without O_APPEND the old launcher halts.
# Limit: 150
build maker
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/maker" "$dir/go" new 2> >(cat >"$dir/err") & old=$!
within 30 grep -q ready "$dir/err" || unsure "the program did not start"
kill -STOP $old
touch "$dir/go"
timeout 80 "$ts" resume "$dir/job" || unsure "the takeover failed"
kill -CONT $old
ends 30 $old && [ $status = 125 ] && holds "the old launcher halted"
bug "the old launcher's status is $status"
