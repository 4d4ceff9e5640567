# Class: broken-promise
# Needs: plain use
# Promise: `sysv`, `as-linux`. `execve` detaches every segment
# Happens: a command that the program starts counts in `shm_nattch` until it ends: 2, where Linux gives 1. So a program that waits for the count to fall
#   waits for its own filter, and a removed segment outlasts its last `shmdt`.
# Cause: `segments.leave` is called only by `end_child` (tasks/src/children.rs), and not by `make_real`. Read, and it fits the control.
# Fix: leave the segments at `execve` too, and free those that end by that (segment-that-ends-with-a-child-is-never-freed).
# Control: the filter is started before the segment is made.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
when=after; [ -z "${CONTROL:-}" ] || when=before
[ "$("$dir/job" $when)" = 1 ] || unsure "Linux differs"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job" $when) || unsure "status $?"
[ "$found" = 1 ] || bug "$found are attached, not 1"
holds "only the program is attached"
