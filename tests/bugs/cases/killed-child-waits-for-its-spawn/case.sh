# Class: hang
# Needs: plain use
# Promise: `as-linux`: SIGKILL ends a process that is in `vfork`, and its parent can wait for it.
# Happens: A forked worker is stuck in `posix_spawn`, which opens a named pipe. The program kills it and waits. Natively that returns at once. Here it
#   never does; the case gives it 5 s, and then opens the pipe.
# Cause: crates/tasks/src/table.rs (end_exit) lets only the job's own process end while a thread plays a child. Only read; the control fits.
# Fix: Do the same for a forked child.
# Control: The spawn: the worker opens the pipe itself.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
