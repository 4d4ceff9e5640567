# Class: lost-job
# Needs: an ordinary fault
# Promise: `finishes`; with --rerun-children, a child's writes to the job's files are undone.
# Happens: The job opens an older file, locks it, and writes to it. After the checkpoint a command of its own writes to the inherited descriptor. While that runs, a worker is
#   killed. Nobody else has touched the file, so the job should go on, and did before 8f31c0c5. It halts: "both the job and another process have changed it".
# Cause: crates/rollback/src/restore/others.rs:294 (`may_be_childs`) assumes that a child never writes to a locked file that it has only inherited. Read; the
#   control confirms it.
# Fix: Count the file as a child's if a traced child has written to it, or has had it as its standard output.
# Control: The lock.
# Found by: a model that tried to break these fixes, and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
options=--rerun-children take=lock
[ -z "${CONTROL:-}" ] || take='add 0'
echo "- - - -" >table
begin 'open table r+' "$take" 'put a' 'meet one' 'put b' 'sh echo c >&3; echo two >&2; until [ -e ../signs/two ]; do sleep .1; done' 'put d'
save_at one; pass one; at two
kill_worker; pass two
ends 40 $job || unsure "the job did not end"
[ $status = 0 ] && [ "$(xargs <table)" = "a b c d" ] && holds "the job went on"
bug "status $status: $(tail -n 1 "$dir/err" | sed 's/.*cannot recover: //')"
