# Class: wrong-answer
# Promise: `only-time`: a failure never costs the right answer.
# Happens: A checkpoint falls in the job's turn under a `mkdir` lock, after it has counted the tickets to number its own. Its turn ends, and another process adds the next ticket. A recovery returns to the midst of the job's turn, with the other's behind it.
# Cause: New names in a listed directory did not count for a guard that is a name, since that may be a scratch directory.
. "$here/turns.sh"
[ "$(stat -c %W .)" != 0 ] || unsure "needs times of birth"
mkdir tickets
begin 'mkdir-wait lock' 'count tickets' 'meet one' 'write tickets/0 job' 'count tickets' 'rmdir lock' 'meet two' print
save_at one; pass one; at two
mkdir lock; echo other >tickets/1; rmdir lock
kill_worker; pass two; finish
[ "$(cat "$dir/out")" = 1 ] || bug "status 0, and $(cat "$dir/out") tickets came during the job's turn"
holds "the job saw only its own ticket"
