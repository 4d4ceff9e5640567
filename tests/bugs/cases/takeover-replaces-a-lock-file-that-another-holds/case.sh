# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
# Happens: The job has made a lock file, used it with flock and closed it, all before its checkpoint. Another process holds the lock, and is adding to a
#   total. The launcher is paused, and resume takes over. The lock file gets a new inode, so the job locks it at once. Both are in the section, and an addition
#   is lost. Status 0, and no warning names the file.
# Cause: crates/rollback/src/restore/content.rs:271 replaces every file that was ever written. sharers.rs:134 (must_keep_inode) does not ask whether others
#   lock it or have it open. Read; the outcome fits it.
# Fix: Keep the inode of a file that takes turns or that others have open, or halt. An empty, closed file never needs a new one.
#   crates/origin/src/files/saved/locks.rs:205 also takes any holder for the earlier launcher.
# Control: The pause: the launcher is killed instead.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
needs flock
. "$here/turns.sh"
echo 0 >total
begin 'open lock w' lock close 'meet one' 'open lock w' lock 'load total' 'add 1' 'store total r+' close
save_at one
exec 5<lock; flock -w 20 5 || unsure "the lock is not free"
seen=$(cat total)
if [ -n "${CONTROL:-}" ]; then kill_launcher; else kill -STOP $job; fi
resume 5<&-
has_taken_over() { gone $job || [ "$(status "s['state'], s['launcher_pid']")" = "running $job" ]; }
within 60 has_taken_over || unsure "no takeover"
pass one; within 3 gone $job
echo $((seen + 1)) >total; exec 5<&-
finish
[ "$(cat total)" = 2 ] && holds "both additions count"
bug "status 0 and a total of $(cat total), not 2: the job went into its section while another had the lock"
