# Class: wrong answer
# Promise: as on Linux, where a signal is pending as soon as `kill` returns
# Shows: a command signals its parent and exits. Now and then the parent's wait for it returns before the handler has run.
# Cause: the signal and the end come to the origin by different threads (crates/launcher/src/signals.rs, and `keep` and `watch` in
#   crates/origin/src/process/placeholder). `watch` would have to wait until the signals that have come so far are posted.
# Seen: in up to one round of ten, at b3363f6 too. Control: the native run (part of this case).
# Limit: 90
script='trap "x=1" USR1; for ((i = 0; i < $0; i++)); do x=0; sh -c "kill -USR1 \$PPID"; ((x)) || exit 3; done'
bash -c "$script" 200 || unsure "the native run failed"
timeout 70 "$ts" run -n 1 -- bash -c "$script" 5000; status=$?
[ $status = 3 ] && bug "a wait returned before the handler had run"
[ $status = 0 ] && holds "each signal came first"
unsure "status $status"
