# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: resume-undoes-edit-to-input-given-for-update, with a file of a few bytes that the script has locked.
# Cause: it is taken for a lock file, and returns to the checkpoint (crates/origin/src/undo/restore/given.rs). So does a file that the job has written,
#   or that a child may have.
# Tried: a halt, which is kept for all other files. Here it would stop every script that writes its process number to its lock file.
#   Noting whether the job has read the file was not tried.
needs flock
NUMBER=3 PREPARE='flock 3'
. "$here/../resume-undoes-edit-to-standard-input/case.sh"
