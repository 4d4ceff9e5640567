# Class: lost-job
# Needs: plain use
# Promise: `sysv`, `little-memory`. compatibility: a segment's "memory stays mapped until the segment is removed"
# Happens: for each task the program fills a segment of 8 MiB, marks it for removal, forks a worker and detaches. The segment goes with the worker.
#   Linux never holds over 8 MiB. Here none is ever freed, and the job halts, out of memory, with 48 MiB.
# Cause: only the process whose own `shmdt` or IPC_RMID ends a segment unmaps it (linux/src/memory/segments.rs `change`). If it ends by a child's exit,
#   `execve`, `shmdt` or IPC_RMID, the job's mapping stays for good. Read, and it fits the control.
# Fix: when a segment goes, abandon its span in every holder, so that `unmap_abandoned` frees it.
# Control: the program detaches after the worker's end.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
when=early; [ -z "${CONTROL:-}" ] || when=late
[ "$("$dir/job" $when)" = "0 failed" ] || unsure "it fails on Linux"
found=$(timeout 90 "$ts" run --nodes 2 --memory-per-node 24M -- "$dir/job" $when 2>&1)
case $?:$found in
  0:*"0 failed") holds "it finished" ;;
  125:*"out of memory"*) bug "out of memory with 48 MiB, though only 8 MiB are in use" ;;
  124:*) bug "it crawls at the brim of 48 MiB" ;;
  *) unsure "$found" ;;
esac
