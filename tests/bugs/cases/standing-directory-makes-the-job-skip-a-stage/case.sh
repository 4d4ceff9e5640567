# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `files`: names that the job made return to the checkpoint.
# Happens: After its checkpoint the program does each sample whose directory is not there yet. Something else leaves a file in the new directory, as a file
#   browser or an editor does. A worker is killed. The rollback removes the job's result and leaves the directory, so the program takes the sample for done.
#   Status 0, no warning, and no result. Before 8f31c0c5 the directory was set aside, and the answer was right. A program that refuses an output directory
#   that exists fails instead, and one that looks for the first free run-N picks another.
# Cause: crates/rollback/src/restore/removal.rs:119 leaves it standing, and only `mkdir` is told otherwise (origin/src/files/changes.rs:257). `stat`, `access`,
#   `open` and listings see it. Read; the outcome fits it.
# Fix: Hide a standing directory from the job until it makes it again, or set it aside (or halt) when the job first looks at it in any other way.
# Control: The kill.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
build stage; mv "$dir/stage" "$dir/turns"
begin unused
save_at one; pass one; at two
echo view >sample/.DS_Store
[ -n "${CONTROL:-}" ] || kill_worker
pass two; finish
grep -qx 42 sample/result && holds "the result is there"
bug "status 0, and sample has only: $(ls -A sample)"
