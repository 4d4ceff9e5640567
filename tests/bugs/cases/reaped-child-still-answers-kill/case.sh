# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: a child that has been waited for is gone, so `kill(pid, 0)` gives ESRCH.
# Happens: The program forks a child that exits, waits for it, and asks whether it lives, as a check for a stale pid file does. Natively it never
#   does. Here it often does. A real signal for it counts as one to an outsider, which a rollback cannot cross.
# Cause: crates/origin/src/process/mod.rs:314 drops one reference to the placeholder's process, which is reaped only with the last
#   (sys/src/child/line.rs:158). Meanwhile send_outside asks the kernel. Only read; the control fits.
# Fix: Answer ESRCH for a pid, or its group, until its real process has been reaped.
# Control: The haste: it sleeps before it asks.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
