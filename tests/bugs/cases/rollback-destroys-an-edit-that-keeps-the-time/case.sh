# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`; docs/files-and-failures.md: what an output loses is first set aside. It is the known issue with no case, "a write that keeps a
#   length", but needs no race.
# Happens: A second after the job's last write, another process corrects a word in place and puts the old time back, as touch -r, rsync --inplace -t or a tag
#   editor does. A worker is killed. The edit is in no file. Status 0, and no warning.
# Cause: crates/rollback/src/log/imprint.rs (Imprint::fits) compares only length and mtime. file/watch.rs:92 sees a new ctime, but only marks the file dirty.
#   Read; the outcome fits it.
# Fix: Put the ctime in the imprint, and spare a file whose ctime is not the job's doing.
# Control: Putting the time back.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'write results wrong' 'meet one' 'append results ours' 'meet two'
save_at one; pass one; at two
touch -r results ../time; sleep 1
echo right 1<>results
[ -n "${CONTROL:-}" ] || touch -r ../time results
kill_worker
pass two; finish
grep -rsqx right . "$dir"/job/tessellate-set-aside-* && holds "the edit is kept"
bug "status 0, and another's edit is in no file"
