# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `only-time`, `as-linux`: `mkdir` fails if another process has made the name.
# Happens: Tasks claim a sample by `mkdir`. The job claims one after its checkpoint, and a stray file gets into that directory. A worker is killed, so the
#   directory is left standing. Before the job is there again, another task clears the stale claim, and makes its own. The job's `mkdir` should now fail, and
#   did before 8f31c0c5. It succeeds, so both do the sample. The note lasts through checkpoints, so this can come hours later.
# Cause: crates/rollback/src/tracker/turns.rs:93 (`takes_back`) knows the directory only by its name. Read; the control fits it.
# Fix: Keep its identity in `left_standing`, and compare that.
# Control: The stray file.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
begin 'meet one' 'mkdir claim' 'meet two' 'append owners job'
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || echo view >claim/.DS_Store
rm ../signs/one; kill_worker
rm -rf claim; mkdir claim && echo other >>owners
pass one two
ends 40 $job || unsure "the job did not end"
[ "$(xargs <owners)" = other ] && holds "the job was told that the claim is taken"
bug "status $status, and the claim's owners are: $(xargs <owners)"
