# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`: never lose data that was confirmed as saved. `only-time`.
# Happens: Tasks fill their own slots in one older file. The job has written its slot before its checkpoint, and closed the file. Another task has it open.
#   The launcher is paused, and resume takes over. The file gets a new inode, so what the other task then writes and syncs is in no file. Status 0, and no
#   warning names the file.
# Cause: crates/rollback/src/restore/sharers.rs:134 and content.rs:332 look for other writers only if the job appends to the file. content.rs:271 replaces
#   every file that was ever written. Read; the outcome fits it.
# Fix: Ask for other writers, lockers and mappers of every file that is to be replaced: then end the paused launcher, or else halt. A file that was closed at
#   the cut and has not been logged since needs no new inode at all. An open SQLite connection is stranded in the same way.
# Control: The pause: the launcher is killed instead.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
printf '%s\n' ..... ..... >table
begin 'edit table first' 'meet one'
save_at one
exec 5<>table; read -r _ <&5
if [ -n "${CONTROL:-}" ]; then kill_launcher; else kill -STOP $job; fi
pass one; resume 5<&-; finish
echo other >&5 && sync /dev/fd/5 || unsure "the write failed"
exec 5<&-
grep -rsqx other . "$dir"/job/tessellate-set-aside-* && holds "the other's write is there"
bug "another's write, which it has synced, is in no file; the table has" "$(xargs <table)"
