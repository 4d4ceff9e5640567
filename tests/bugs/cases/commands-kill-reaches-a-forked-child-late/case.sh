# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: when `kill` has returned, its target runs no more code before it takes the signal.
# Happens: The program cancels a forked worker by system("kill PID"), and then closes its input. Natively the worker always dies of the signal. Here
#   it sometimes reads the end of its input first, takes that for complete, and exits with 0. A handled signal comes late in the same way.
# Cause: crates/origin/src/process/placeholder/mod.rs:222 waits only for the launcher's own signals before it reports a command's end. Those at other
#   placeholders are still on their way. Only read; the control fits.
# Fix: Have each placeholder pass on what it has, before the end of a command is reported.
# Control: The command: the program calls `kill` itself.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 2 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 100 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
