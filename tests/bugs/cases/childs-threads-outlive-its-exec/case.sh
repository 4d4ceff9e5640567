# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: `execve` ends all other threads of its process before the new program starts.
# Happens: A forked child has a thread that appends to a file, and calls execve. The new program appends the last line. Natively that is the end of
#   the file. Here the old thread writes after it.
# Cause: crates/origin/src/process/placeholder/mod.rs:191 starts the new program first. The other threads are doomed only afterwards, by make_real,
#   and their calls are served until they hear of that. Only read; the control fits.
# Fix: Hold the child's other threads, and their calls, before the program starts. A thread that is in `read` can take the new program's input in the
#   same way.
# Control: The thread is joined before execve.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 90 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
