# Class: lost data
# Promise: docs/files-and-failures.md: if `resume` is given "The same file, by `>` or `>>`", the whole output ends up "In that file"
# Shows: resume-empties-a-finished-jobs-output, with an output of many blocks.
BEFORE=17M
. "$here/../resume-empties-a-finished-jobs-output/case.sh"
