# Class: broken-promise
# Needs: plain use
# Promise: as-linux: a signal with no handler ends the program.
# Happens: A regression. SIGUSR1 kills a program that has no handler, and the job is resumed. A second SIGUSR1 ends it with 138 under 0.2.0.
#   Now it is swallowed in silence.
# Cause: `logged_signals` in crates/origin/src/process/outside.rs marks the old one as withstood, so it waits for ever. `post_in_turn`
#   in crates/tasks/src/outside.rs puts each new one of that number behind it. Confirmed by the control.
# Fix: As for resume-kills-a-child-again: log no signal that kills by its default action.
# Control: The first run is ended by SIGKILL.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control 0 of 2; release 0.2.0 0 of 1
build guest
cd "$dir" || unsure "no directory"
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1h -- "$dir/guest" >out 2> >(cat >err) &
job=$!
within 30 grep -qx running err || unsure "the program did not get going"
checkpoint || unsure "no checkpoint"
if [ -n "${CONTROL:-}" ]; then kill -9 $job; else kill -USR1 $job; fi
ends 30 $job || unsure "it was not ended"
"$ts" resume "$dir/job" >>out 2> >(cat >err2) &
job=$!
within 30 grep -qx running err2 || unsure "it did not go on"
kill -USR1 $job
ends 15 $job && [ "$status" = 138 ] && holds "the signal has ended it"
gone $job && unsure "it ended with $status"
kill -9 $job
bug "it runs on, 15 s after a signal that kills it"
