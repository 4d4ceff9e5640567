# Class: hang
# Needs: an ordinary fault
# Promise: `no-hang`, `finishes`; docs/files-and-failures.md: a rollback undoes what the job did since its checkpoint.
# Happens: mkdir is the lock. The job has taken it and given it back. Another process holds it at the checkpoint, and then gives it back. A worker is killed.
#   The rollback makes the directory again, though the job has not touched it since. Nobody will remove it, so the job and all other users of the lock wait for
#   ever, with no message.
# Cause: crates/rollback/src/tracker/cut.rs:230 saves whatever is at each name that the job has touched, whoever made it. restore/others.rs:388 never leaves
#   a directory to others, and directories.rs:194 makes it again. Read; the outcome fits it.
# Fix: At a cut, drop a name that the job had left absent. In a recovery, leave names alone that the job has not touched since. By others.rs:408, symbolic
#   links come back likewise.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'mkdir-wait lock' 'rmdir lock' 'meet one' 'mkdir-wait lock' 'rmdir lock'
at one
mkdir lock || unsure "the lock is not free"
save_at one
rmdir lock
[ -n "${CONTROL:-}" ] || kill_worker
pass one
within 15 gone $job || [ ! -d lock ] || bug "a lock that nobody holds has come back, and the job waits for it for ever"
finish
holds "the job got the lock"
