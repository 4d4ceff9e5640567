# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a kill, a pause or a stop never costs a right answer. `no-known-wrong`: where a guess could give one, the job halts.
#   docs/files-and-failures.md: another's file at one of the job's names is set aside, with a warning.
# Happens: An empty file made with O_EXCL is the lock. After its checkpoint the job takes it and gives it back, and its launcher is killed. Another process
#   takes the lock, and is adding to a total. resume deletes the other's file, so both are in the section, and an addition is lost. Status 0, and no warning.
# Cause: crates/rollback/src/restore/removal.rs:54 has a new launcher take any empty file for the job's own. Read; the outcome fits it.
# Fix: If the log shows that the job left the name absent, as it was at the cut, leave what others have put there. A lock file with a pid in it, or a
#   symbolic link, is set aside instead, which breaks the lock just the same.
# Control: The kill and the resume.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo 0 >total
begin 'meet one' 'create-wait lock' 'rm lock' 'meet two' 'create-wait lock' 'load total' 'add 1' 'store total r+' 'rm lock'
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || kill_launcher
(set -C; : >lock) || unsure "the lock is not free"
seen=$(cat total)
pass two
[ -n "${CONTROL:-}" ] || resume
within 8 gone $job
echo $((seen + 1)) >total; rm lock
finish
[ "$(cat total)" = 2 ] && holds "both additions count"
bug "status 0 and a total of $(cat total), not 2: the job went into its section while another had the lock"
