# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. compatibility: RLIMIT_AS is "enforced once it lowers" it, and mappings "are counted as Linux counts them"
# Happens: under its own limit of 200 MiB, a forked worker maps 120 MiB of an index, read-only and MAP_SHARED. Its parent and a later worker, which
#   have next to nothing mapped, each `malloc` 120 MiB. Linux grants both. Here both get NULL, in silence, and the status is 0. New since limits are enforced.
# Cause: `find_in_job` (worker/src/guest/child/shared.rs:272) makes the child's mapping in the job's own address space without Marks::UNCOUNTED,
#   so linux/src/memory/limits.rs counts it for the parent. `snapshot_of_job` then gives it to each later child. Read, and it fits the control.
# Fix: mark it UNCOUNTED there, and leave abandoned spans out of snapshots. MAP_SHARED | MAP_ANONYMOUS does the same.
# Control: the worker's mapping is MAP_PRIVATE.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
truncate -s 120M index
kind=shared; [ -z "${CONTROL:-}" ] || kind=private
right="parent granted, sibling granted"
[ "$("$dir/job" $kind)" = "$right" ] || unsure "Linux refuses it"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job" $kind)
case $?:$found in "0:$right") holds "both were granted" ;; 0:*refused*) bug "$found, with status 0" ;; *) unsure "'$found'" ;; esac
