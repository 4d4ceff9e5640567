# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `files`: locks are taken again, or the job halts. `only-time`.
# Happens: REGRESSION. One user's processes take turns at a queue by an O_EXCL file of mode 0600 with a FIXED name in $TMPDIR (as under umask 077). The job has it at a
#   checkpoint, and has listed the queue. It ends its turn, another process has one and renames an item, and a node is lost. The job goes on in the midst of its
#   turn with the old listing, and gives 0 with a sum that no order of turns gives. cf150497 halted, and so does this release at mode 0644.
# Cause: rollback/src/restore/turns.rs `may_guard`: `is_private && is_temporary(guard)` takes it for mkstemp's. Read; the control fits.
# Fix: Excuse only a name that looks drawn at random, and whose directory the job did not list under it for work.
# Control: The lock has mode 0644.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
mkdir "$dir/tmp" queue; export TMPDIR=$dir/tmp
lock=$TMPDIR/queue.lock
echo 10 >queue/a; echo 20 >queue/b
umask 077; [ -z "${CONTROL:-}" ] || umask 022
begin "create-wait $lock" "count queue" "meet a" "-load queue/a" "load queue/b" "rm $lock" "meet b" print
save_at a; pass a; at b
(set -C; : >"$lock") && mv queue/a queue/c && rm "$lock" || unsure "no turn for the other"
kill_worker; pass b; finish
[ "$(cat "$dir/out")" = 32 ] || bug "status 0 with $(cat "$dir/out"), and natively 32"
holds "the native answer"
