# Class: hang
# Needs: an ordinary fault
# Promise: `only-time`, `no-hang`, `one-launcher`: `resume` takes over from a paused launcher, and pausing costs only time.
# Happens: After its checkpoint the job takes `flock` on a file that it only reads. A directory does as well. The launcher is paused, and `resume` takes over.
#   The program comes to its `flock` again, and waits for ever for the lock of its own past. With LOCK_NB it gets EAGAIN, which is a wrong answer.
#   The earlier build does the same.
# Cause: The paused launcher still has the description. crates/origin/src/files/saved/locks.rs:215 deals only with the checkpoint's locks, and
#   crates/rollback/src/restore/turns.rs:120 (`is_launchers`) sees this one, and passes over it. Read; the control fits it.
# Fix: End a paused launcher on this machine if the log has a Locked record, as is done for a file that must keep its inode. For one elsewhere, halt.
# Control: The launcher is killed, and not paused.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
touch lock
begin 'meet one' 'open lock r' lock 'meet two' print
save_at one; pass one; at two
if [ -n "${CONTROL:-}" ]; then kill_launcher; else kill -STOP $job; fi
pass two; resume
ends 70 $job || bug "70 s after resume, the job is $(status "s['state']"), and the program has not got its lock"
[ $status = 0 ] || [ $status = 125 ] || bug "status $status"
holds "the job ended with $status"
