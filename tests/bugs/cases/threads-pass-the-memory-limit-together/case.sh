# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. compatibility: RLIMIT_AS and RLIMIT_DATA "are enforced once it lowers them"
# Happens: under its own limit of 1 GiB, eight threads leave a barrier and each maps 600 MiB. Linux grants exactly one. Here several hold theirs
#   at once, in silence, with status 0.
# Cause: `check` (linux/src/memory/limits.rs:59) counts the mappings, and the caller maps later, with nothing held between. So each thread counts
#   without the others' requests. `SetHeadroom` can also write an old count over a newer one. Read, and it fits the control.
# Fix: reserve the bytes at the origin until they are mapped, or count and map in one turn. So it is in `brk`, `mprotect`, `mremap` and `shmat`.
#   `mremap` with MREMAP_DONTUNMAP is not counted at all (remap.rs: `more == 0`).
# Control: the threads ask by turns.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
how=together; [ -z "${CONTROL:-}" ] || how=by-turns
[ "$("$dir/job" $how)" = 1 ] || unsure "Linux does not grant one"
found=$(timeout 60 "$ts" run --nodes 2 --placement spread -- "$dir/job" $how)
case $?:$found in 0:1) holds "one was granted" ;; 0:[2-8]) bug "$found threads held 600 MiB each under a limit of 1 GiB" ;; *) unsure "'$found'" ;; esac
