# Class: lost-data
# Needs: an ordinary fault
# Promise: `no-data-loss`, `only-time`; docs/files-and-failures.md: what others had written and the job has deleted is set aside.
# Happens: Orders come as a symbolic link, next, which the job reads and removes. After its checkpoint it serves one, and then a second that comes under the
#   same name. A worker is killed. The first link comes back, the second is nowhere, and the sum is 1, not 3. Status 0, and no warning.
# Cause: crates/rollback/src/tracker/ledger.rs:194 logs a name again only for a regular file. restore/adrift.rs:52 likewise drops all but files, so links and
#   directories that others put in a new directory of the job's should go the same way. Read; the outcome fits it.
# Fix: Log every entry that is new to the log, and set it aside as a file is.
# Control: The links: the orders are regular files.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
echo 1 >first; echo 2 >second
order='ln -s'; [ -z "${CONTROL:-}" ] || order='cp'
$order first next
begin 'meet one' 'load next' 'rm next' 'meet two' '-load next' '-rm next' 'meet three' print
save_at one; pass one; at two
$order second next
pass two; at three
kill_worker
pass three; finish
[ "$(cat "$dir/out")" = 3 ] && holds "both orders were served"
[ -n "$(find . "$dir/job" -name 'tessellate-set-aside-*')" ] && holds "the second order is set aside"
bug "status 0 and a sum of $(cat "$dir/out"), not 3: the second order is nowhere"
