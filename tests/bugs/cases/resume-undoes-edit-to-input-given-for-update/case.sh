# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: resume-undoes-edit-to-standard-input, with `3<>`.
# Control: a script that writes a new number in its lock file, and in its log, still goes on (part of this case).
needs flock
NUMBER=3 PREPARE='exec 8>>../log 9<>../lock; flock 9; echo $BASHPID >&9; echo again >&8'
. "$here/../resume-undoes-edit-to-standard-input/case.sh"
