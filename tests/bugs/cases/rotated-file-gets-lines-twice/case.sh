# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`; `files`: files that the job wrote return to the checkpoint.
# Happens: The job appends a, b and c to a file that it keeps open, with a checkpoint after a. After b, the file is rotated to records.1, as logrotate does.
#   A worker is killed. records.1 keeps b, which should have been undone, and a new records gets all three. So a and b are there twice. Status 0, and no
#   warning.
# Cause: crates/rollback/src/restore/survey.rs:161 looks for a file only at the job's own names. One that others have renamed passes for deleted, and is
#   built again. Read; the outcome fits it.
# Fix: In a recovery, follow the descriptor that the launcher still has, and roll that inode back. For a new launcher, search the old directory by inode, or
#   halt. At least warn when a file is built again.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'open records a' 'put a' 'meet one' 'put b' 'meet two' 'put c'
save_at one; pass one; at two
mv records records.1
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
all=$(sort records* | xargs)
[ "$all" = "a b c" ] && holds "each line is there once"
bug "status 0, and the files have $all"
