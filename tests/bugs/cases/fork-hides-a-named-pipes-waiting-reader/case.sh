# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: a named pipe has a reader while a thread waits in `open` for it.
# Happens: A thread has long been waiting to open a named pipe for reading. The program forks, and the child opens it with O_WRONLY | O_NONBLOCK to
#   report. Natively that succeeds. Here it gets ENXIO, "nobody listens", and the reader waits for ever.
# Cause: A fork stops the other threads, and so cancels their real `open`. It is the gap of wake-after-a-fork-finds-no-sleepers, for named pipes. A
#   checkpoint should show it to an outside writer too. Only read; the control fits.
# Fix: Keep the pipe open for a call that is to be made again, as Table::keep_for does for other files.
# Control: The fork.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
