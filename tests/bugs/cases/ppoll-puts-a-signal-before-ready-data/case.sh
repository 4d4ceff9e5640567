# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: `ppoll`, `pselect6` and `epoll_pwait` are marked full. Linux returns descriptors that are ready before it looks for a signal.
# Happens: The program blocks SIGCHLD, and reads a child's pipe in a loop of `ppoll`, which unblocks it, until the handler has run. The child writes
#   4,000 bytes and ends. Natively all are read, since the signal is taken only when nothing is ready. Here the loop ends early, and the status is 0.
# Cause: crates/linux/src/signal/mask.rs:19 gives EINTR for a pending signal before any descriptor is looked at. Only read; the control fits.
# Fix: Poll once with no time-out first, and give back the old mask if anything is ready.
# Control: The pending signal: the child ends only when all has been read.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
