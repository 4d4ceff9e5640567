# Class: lost data
# Promise: docs/files-and-failures.md: if `resume` is given "The same file, by `>` or `>>`", the whole output ends up "In that file"
# Shows: resume-empties-a-finished-jobs-output, with over 16 MiB of output, and a launcher that is killed in its very last call.
# Cause: the launcher's last act is to drop the copy of so large an output (crates/origin/src/output/copies.rs). It makes none on a disk without room.
# Tried: the copy, which closes all the rest. No process can drop a file and exit in one step. A copy that stayed would double every job's output
#   for good, and fill the disk of jobs that had no failure at all.
BEFORE=17M CALL=exit_group
. "$here/../resume-empties-a-finished-jobs-output/case.sh"
