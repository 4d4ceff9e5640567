# Class: lost data
# Promise: docs/files-and-failures.md: if `resume` is given "The same file, by `>` or `>>`", the whole output ends up "In that file"
# Shows: resume-empties-a-finished-jobs-output, with a launcher that is killed in its very last call.
# Cause: the launcher's last act is to drop the copy of the output (crates/rollback/src/output/copies.rs). It makes none on a disk without room.
# Tried: the copy, which closes all the rest. No process can drop a file and exit in one step. Also keeping small copies for good: with that this case
#   held, but last night's output could pass for tonight's (`resume-puts-back-an-earlier-jobs-output`).
CALL=exit_group
. "$here/../resume-empties-a-finished-jobs-output/case.sh"
