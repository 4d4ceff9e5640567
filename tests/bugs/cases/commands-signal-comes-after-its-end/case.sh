# Class: wrong answer
# Promise: as on Linux, where a signal is pending as soon as `kill` returns
# Shows: a command signals its parent and exits. Now and then the parent's wait for it returns before the handler has run.
# Cause: the signal and the end come to the origin by different threads (crates/launcher/src/signals.rs, and `keep` and `watch` in
#   crates/origin/src/process/placeholder). `watch` would have to wait until the signals that have come so far are posted.
# Tried: `watch` sent the launcher a real-time signal, and waited until that was heard. Late signals fell from 67 in 5,381 rounds to none in 11,111. It was not kept,
#   since it is not exact and could hang: any thread may have taken the first signal and not yet run its handler, signal-hook hands signals over by number and
#   drops some of a burst, and a forked parent's come by its placeholder. The fix needs these signals blocked in all of the launcher's threads (and unblocked
#   in what it starts), one `signalfd` that `watch` drains under the listener's lock, and a round trip through a forked parent's placeholder.
# Seen: in up to one round of ten, at b3363f6 too. Control: the native run (part of this case).
# Limit: 90
script='trap "x=1" USR1; for ((i = 0; i < $0; i++)); do x=0; sh -c "kill -USR1 \$PPID"; ((x)) || exit 3; done'
bash -c "$script" 200 || unsure "the native run failed"
timeout 70 "$ts" run -n 1 -- bash -c "$script" 5000; status=$?
[ $status = 3 ] && bug "a wait returned before the handler had run"
[ $status = 0 ] && holds "each signal came first"
unsure "status $status"
