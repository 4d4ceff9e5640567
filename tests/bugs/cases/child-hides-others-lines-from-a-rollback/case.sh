# Class: lost-data
# Needs: an ordinary fault
# Promise: `beside-others`: what others append to a file survives a rollback, or is set aside with a warning. `no-data-loss`.
# Happens: With --rerun-children, the job writes a header to results, takes a checkpoint, and starts a command that touches no file. Another process appends
#   a line. A worker is killed. The line is in no file, there is no warning, and the status is 0. The documents say that another's write cannot be told from a
#   child's, but not that it is then destroyed.
# Cause: crates/rollback/src/restore/others.rs:70 drops all imprints once a child has run, and Imprint::Unknown fits any file, so judge_written says
#   GoesBack. crates/rollback/src/tracker/others.rs:149 likewise stops logging others' writes. Read; the outcome fits it.
# Fix: After a child, spare whatever differs from how the job left it (in the job's directory), or at least in files that no traced child opened. By the same
#   lines, a common file that both changed no longer halts, and what the job cuts from a queue file is not kept.
# Control: The command.
# Found by: a model that tested files shared with other processes, and wrote none of that code
# Repeats: 3 of 3 runs; the control holds in 2 of 2
. "$here/turns.sh"
options=--rerun-children
second='sh echo two >&2; until test -e ../signs/two; do sleep .1; done'
[ -z "${CONTROL:-}" ] || second='meet two'
begin 'write results header' 'meet one' "$second"
save_at one; pass one; at two
echo other >>results
kill_worker
pass two; finish
grep -rsqx other . "$dir"/job/tessellate-set-aside-* && holds "the line is kept"
bug "status 0, and another's line is in no file"
