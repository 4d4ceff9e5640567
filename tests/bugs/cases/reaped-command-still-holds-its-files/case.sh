# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: when `wait` returns a child, its descriptors are closed and its locks are free.
# Happens: A forked child takes a `flock`, sleeps for a millisecond and runs /bin/true. The program waits for it and tries the lock. Natively that
#   always succeeds. Here it is sometimes still held. So is the end of a pipe: a `read` that should find the end gives EAGAIN, or EINTR for the
#   SIGCHLD.
# Cause: crates/origin/src/process/placeholder/mod.rs:194 releases the descriptors at execve only for a child that is played. A separate one keeps
#   them until its last thread has unmapped its memory (ProcessGone), and `watch` reports the end without waiting for that. Only read; the control
#   fits.
# Fix: Close them at execve, or report the end only after ProcessGone.
# Control: The sleep, so the child is never separate.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 90 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
