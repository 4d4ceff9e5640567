# Class: hang
# Needs: plain use
# Promise: `no-hang`, `as-linux`: a signal reaches a command, and `waitpid` then returns.
# Happens: The program reads the first line of a script that traps SIGTERM and notes its progress in a file. After a checkpoint it sends SIGTERM and
#   waits, as Python's `p.terminate(); p.wait()` does. Natively, and here before, that returns at once. Now it waits, by the code for 10 minutes.
# Cause: crates/origin/src/files/feeds/ahead.rs:60 lets a held command go only for a signal that it does not catch. Natively the signal
#   interrupts its write to the full pipe. Only read; the control fits.
# Fix: End the hold for any signal that the program sends to a process of the command, caught or not. SIGQUIT and SIGUSR1 are missed too.
# Control: The checkpoint that falls due while the pipe is open.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 3 of 3. The build before these fixes holds in 3 of 3.
build job
every=1s
[ -z "${CONTROL:-}" ] || every=1h
native=$("$dir/job") || unsure "it fails natively"
said=$(timeout -s KILL 40 "$ts" run --nodes 2 --checkpoint-every $every -- "$dir/job")
status=$?
[ $status != 137 ] || bug "not done after 40 s; natively it takes 4"
[ $status != 125 ] || bug "the job halted"
[ $status = 0 ] || unsure "status $status"
[ "$said" = "$native" ] || bug "$said; natively $native"
holds "$said"
