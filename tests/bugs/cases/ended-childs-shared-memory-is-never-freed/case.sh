# Class: lost-job
# Needs: plain use
# Promise: `little-memory`, `as-linux`. A job stops only if its pages do not fit. children: shared memory stays "until the child has let go"
# Happens: a pool keeps two forked workers at a time, and each maps 8 MiB of MAP_SHARED scratch of its own, as Python's `mmap.mmap(-1, n)` does.
#   Linux never holds over 16 MiB. Here no ended worker's scratch is ever freed, and the job halts, out of memory, with 48 MiB.
# Cause: a child's new shared mapping is made in the job's own address space (worker/src/guest/child/shared.rs:272) and noted as abandoned.
#   `snapshot_of_job` (child/mod.rs:142) gives each later child every region there, abandoned ones too. So each worker "shares" all earlier scratch,
#   and hands it on to the next. Read, and it fits the control.
# Fix: leave abandoned spans out of a child's snapshot. So it is with what the parent has unmapped while a child shares it, and with files that workers map.
# Control: the scratch is MAP_PRIVATE.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
kind=shared; [ -z "${CONTROL:-}" ] || kind=private
[ "$("$dir/job" $kind)" = "0 failed" ] || unsure "it fails on Linux"
found=$(timeout 90 "$ts" run --nodes 2 --memory-per-node 24M -- "$dir/job" $kind 2>&1)
case $?:$found in
  0:*"0 failed") holds "the pool finished" ;;
  125:*"out of memory"*) bug "out of memory with 48 MiB, though only 16 MiB are in use" ;;
  124:*) bug "it crawls at the brim of 48 MiB" ;;
  *) unsure "$found" ;;
esac
