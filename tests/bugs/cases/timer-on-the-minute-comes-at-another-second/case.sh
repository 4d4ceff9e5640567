# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: `timer_settime` and `timerfd_settime` are marked full.
# Happens: A periodic CLOCK_REALTIME timer is set from an absolute time long ago, which is the usual way to tick on each whole minute. Natively it is
#   next due on the minute. Here it is due at some other second.
# Cause: crates/linux/src/calls/process.rs:353: job_time_at makes any time before the job clock's zero that zero, so the phase is lost. Only read; the
#   control fits.
# Fix: Move a periodic timer's first expiry on by whole periods first.
# Control: The old start: it starts at the next minute.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
