# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `right-answer`; children.md: after a resume, traced commands can still signal a forked child with `kill`.
# Happens: A forked worker leads a group. The job is stopped and resumed, and then cancels it by system("kill -TERM -PID"). Natively, and with no
#   resume, the worker dies. Here it works on and exits with 0, and nothing warns. By its pid it is reached, and the sender is a traced command, so
#   this is not outsider-cannot-signal-child-after-resume.
# Cause: crates/origin/src/process/outside.rs (signal_by_old_pid) knows only pids. The signal goes to the real group of that number, which by now is
#   nobody's or a stranger's. Only read; the control fits.
# Fix: Take a negative pid that names one of the table's groups too.
# Control: The stop and the resume.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
"$ts" run --nodes 2 --job-dir "$dir/kept" -- "$dir/job" &
job=$!
within 30 test -e begun || unsure "the job did not start"
sleep .5
[ -n "${CONTROL:-}" ] || kill $job
ends 30 $job || unsure "the job did not end"
[ -n "${CONTROL:-}" ] || timeout 60 "$ts" resume "$dir/kept" || unsure "resume gave $?"
[ "$(cat out)" != 0 ] || bug "the worker outlived its group's SIGTERM"
[ "$(cat out)" = 15 ] || unsure "no answer"
holds "the worker died"
