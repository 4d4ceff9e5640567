# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: resume-undoes-edit-to-standard-input, with `3<>`.
# Cause: a file that is given open for writing counts as output (crates/origin/src/given/mod.rs), and so returns to the checkpoint.
# Tried: a halt if such a file has changed and the job has never written it. That is kept for standard input. For other numbers it would stop
#   a script that writes its process number to a lock file, as with `exec 9<>lock`.
NUMBER=3
. "$here/../resume-undoes-edit-to-standard-input/case.sh"
