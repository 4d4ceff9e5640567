# Class: broken-promise
# Needs: an ordinary fault
# Promise: docs/files-and-failures.md: a rollback undoes what the job did since its checkpoint.
# Happens: The job made a directory before its checkpoint. Another process then puts a file in it. A worker is killed. The file stays, but the directory gets
#   its old time, so make, or a reader that polls that time, never sees the file.
# Cause: crates/rollback/src/restore/others.rs (follow_directories) keeps others' changes to access only. restored.rs (finish) applies the saved time. Read;
#   the outcome fits it.
# Fix: Leave the time of a directory that has entries which are not the plan's, or in which the restore changed nothing.
# Control: The kill.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'mkdir results' 'meet one'
save_at one
sleep .1; touch stamp; sleep .1
echo other >results/theirs
[ -n "${CONTROL:-}" ] || kill_worker
pass one; finish
[ results -nt stamp ] && holds "the directory is as new as its last entry"
bug "the directory has a new entry, but a time from before that"
