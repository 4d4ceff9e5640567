# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: a thread that sleeps in `waitpid` gets its child's status, before any handler for that child's SIGCHLD runs.
# Happens: The main thread has long been in `waitpid` for a command, and has a handler that reaps stray children. The command ends while another
#   thread forks. Natively the wait gives its status. Here the handler takes it, and the wait fails with ECHILD, or EINTR without SA_RESTART. A
#   migration does the same.
# Cause: crates/linux/src/restart.rs (end_unfinished_call): the fork has wound the wait back, and a handler then runs without the call having been
#   tried again, though its answer came first. Only read; the control fits.
# Fix: Try an unfinished call once more, without waiting, before a handler ends it. `read` and `poll` have the same gap.
# Control: The other thread's fork.
# Found by: a model that tested forks, signals and calls, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
build job
native=$("$dir/job" ${CONTROL:+control}) || unsure "it fails natively"
said=$(timeout -s KILL 30 "$ts" run --nodes 2 -- "$dir/job" ${CONTROL:+control}) || unsure "the job failed"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
