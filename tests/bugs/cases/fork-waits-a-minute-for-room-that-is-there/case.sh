# Class: hang
# Promise: docs/children.md: a child that stays gets its copy after 50 ms, unless there is no room for that
# Shows: a program frees most of its memory, and at once forks a child that reads from it. Both stand still for a minute.
# Control: it waits two seconds before it forks.
build job
timeout 45 "$ts" run --nodes 1 --memory-per-node 64M --checkpoint-every never -- "$dir/job" ${CONTROL:-}
case $? in 0) holds "the child ran beside its parent" ;; 124) bug "both still wait after 45 s" ;; *) unsure "the job failed" ;; esac
