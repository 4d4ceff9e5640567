# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: `kill` of a process group that is not the program's own reaches all of its members.
# Happens: A forked worker leads a group of its own, and runs a command by `system`. The program cancels it by kill(-worker, SIGKILL), as a time-out
#   does, and writes the result itself. Natively the whole group dies. Here `kill` gives 0, but what the shell has started lives on, and overwrites
#   the result. The status is 0, and nothing is said.
# Cause: crates/tasks/src/send.rs:96 signals the real group only if its leader has called execve and has not been waited for. Otherwise it signals
#   only the children that the table knows. Only read; the control fits.
# Fix: Signal the real group once, since placeholders mirror it, and let that or the table reach each member but not both: see
#   group-signal-comes-twice.
# Control: A leader that has only forked: it calls execve for the same shell.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
