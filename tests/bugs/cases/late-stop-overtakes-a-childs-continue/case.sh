# Class: hang
# Needs: plain use
# Promise: `as-linux`: SIGCONT undoes an earlier SIGSTOP. children.md says only that another process's SIGSTOP takes up to half a second.
# Happens: The program pauses a forked worker by system("kill -STOP PID"), and then sends it SIGCONT itself. Natively the worker finishes. Here the
#   stop arrives after the SIGCONT, and the worker stays stopped for ever. The case asks with WUNTRACED.
# Cause: crates/origin/src/process/placeholder/mod.rs:128 posts SIGSTOP when it finds the placeholder stopped. The program's SIGCONT goes only to the
#   table, and leaves the placeholder stopped. Only read; the control fits.
# Fix: Send SIGCONT to the placeholder too, and drop news of a stop from before it.
# Control: The command: the program sends both signals.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
