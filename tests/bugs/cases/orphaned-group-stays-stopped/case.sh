# Class: hang
# Needs: plain use
# Promise: `as-linux`: in an orphaned process group Linux discards SIGTSTP, and sends SIGHUP and SIGCONT to a group that is orphaned with a stopped
#   member.
# Happens: A worker leads a group, has a stopped child, and ends. Natively that child dies of SIGHUP, and the program reads the end of their pipe.
#   Here it stays stopped, and the program would wait for ever; the case gives it 3 s. A child that calls `setsid` and gets SIGTSTP also stops for
#   good, where Linux lets it go on.
# Cause: crates/tasks/src/children.rs (orphan_children) and stopping.rs know nothing of orphaned groups. Only read.
# Fix: Apply both rules there.
# Control: The stop: the child ends.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
