# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: `rt_sigprocmask` is marked full. A pending signal is delivered before the call that unblocks it returns.
# Happens: The main thread blocks a signal, which is pending for the process. It starts a short worker, which unblocks it. Natively the handler has
#   always run by then. Here the worker often runs to its end without it.
# Cause: crates/linux/src/signal/mod.rs:61 starts a thread with nothing in `maybe_pending`. The launcher pokes it only when it has heard of its
#   arrival (launcher/src/live/mod.rs:295), and the thread does not wait for that. Only read; the control fits.
# Fix: Give the pending set in the reply to NewThread.
# Control: The worker calls `sigpending` first.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
