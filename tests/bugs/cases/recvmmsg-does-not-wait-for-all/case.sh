# Class: lost-data
# Promise: docs/adopting.md: a transfer that is under way goes on to its end. docs/sockets.md: a checkpoint loses no byte.
# Happens: A `recvmmsg` with MSG_WAITALL is stopped in and between its messages: by adoptions that are refused, and then by
#   one that succeeds and by the job's checkpoints. Messages come back short.
# Control: No adoption.
# Limit: 120
build receiver
for timer in timer ""; do
  "$dir/receiver" $timer >out &
  pid=$!
  within 20 grep -q '^299 ' /proc/$pid/syscall || unsure "it does not wait in recvmmsg"
  for part in 0 1 2 3 4; do
    touch go.$part
    within 20 test ! -e go.$part || unsure "the peer sent nothing"
    if [ -n "${CONTROL:-}" ]; then
      continue
    elif [ -n "$timer" ]; then
      "$ts" adopt $pid -n 2 --job-dir refused
    elif [ $part = 0 ]; then
      "$ts" adopt $pid -n 2 --job-dir "$dir/job" 2>"$dir/said" &
      within 30 grep -q 'adopted\|cannot adopt' "$dir/said" || unsure "adopt said nothing"
      grep -q 'adopted process' "$dir/said" || bug "$(cat "$dir/said")"
    else
      checkpoint || unsure "no checkpoint"
    fi
  done
  touch go.5
  ends 30 $pid || bug "it did not end"
  [ "$(cat out)" = "3 3 3 3 abcdefghijkl" ] || bug "it got $(cat out)"
  within 20 test ! -e go.5 || unsure "the peer did not end"
done
holds "every message was whole"
