# Class: hang
# Promise: docs/promises.md: a program gives its native answer
# Shows: the program waits in the `open` of a named pipe. During a checkpoint another process opens that with `O_NONBLOCK`, and finds no reader.
#   If it tries only once, the program waits for ever.
# Seen: every time. Control: no checkpoint is asked for.
mkfifo pipe; build reader
"$ts" run -n 2 --link-delay 20ms --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/reader" & job=$!
waits() { grep -qsE 'wait_for_partner|fifo_open' /proc/$job/task/*/wchan; }
within 60 waits || unsure "the program was not seen to wait"
[ -n "${CONTROL:-}" ] || checkpoint &
while waits && ! gone $!; do :; done
dd if=/dev/null of=pipe oflag=nonblock conv=notrunc || bug "the pipe had no reader"
ends 60 $job && [ "$status" = 0 ] && holds "the pipe had its reader" || bug "the program did not get its writer"
