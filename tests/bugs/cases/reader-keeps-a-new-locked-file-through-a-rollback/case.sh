# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `files`: files that the job made return to the checkpoint; `right-answer`: the status is the program's.
# Happens: After its checkpoint the job makes its output with O_EXCL, locks it, and computes. The user follows the empty file with `tail -f`. A worker is killed.
#   The rollback leaves the file, with no warning, so the program fails with "File exists". Before 8f31c0c5 it finished.
# Cause: crates/rollback/src/restore/others.rs:324 gives up an empty locked file that anybody has open, though the job made it by a call that fails if it is
#   there. Read; the control fits it.
# Fix: Give it up only if the job made it without O_EXCL, or let that one call succeed as `takes_back` does for directories.
# Control: The reader.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'meet one' 'open out wx' lock 'meet two' 'put a'
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || { tail -f out >/dev/null & sleep .5; }
kill_worker; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(cat out)" = a ] && holds "the job finished"
bug "status $status: $(grep -v '^tessellate' "$dir/err" | tail -n 1)"
