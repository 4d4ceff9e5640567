# Class: lost data
# Promise: docs/promises.md: "it does not go on with another program or other input"
# Shows: resume-undoes-edit-to-input-given-for-update, with a file of a few bytes that the script has locked.
needs flock
NUMBER=3 PREPARE='flock 3'
. "$here/../resume-undoes-edit-to-standard-input/case.sh"
