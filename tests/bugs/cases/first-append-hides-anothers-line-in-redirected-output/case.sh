# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`. It is among the known issues that have no case: a line in a file that the job was given with >. It needs no race.
# Happens: The job has >out, and has not written it by its checkpoint. Another process appends a line. The job then opens /dev/stdout to append, and adds its
#   own. A worker is killed. The other's line is in no file. Status 0, and no warning.
# Cause: crates/rollback/src/tracker/ledger.rs:296 starts the Tail at the present length, though the checkpoint has the file empty. Read; the outcome fits it.
# Fix: Start it at the length to which the file would go back. That also mends second-rollback-cuts-a-line-that-came-after-the-first.
# Control: Its being the first write: the job prints a line before its checkpoint.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
first='add 0'; [ -z "${CONTROL:-}" ] || first=print
begin "$first" 'meet one' 'append /dev/stdout ours' 'meet two'
save_at one
echo other >>"$dir/out"
pass one; at two
kill_worker
pass two; finish
grep -sqx other "$dir/out" "$dir"/{,job/}tessellate-set-aside-* && holds "the line is kept"
bug "status 0, and another's line is in no file"
