# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `sysv`. A REGRESSION of 247f5312
# Happens: a program with its own RLIMIT_AS of 200 MiB attaches ten segments of 40 MiB, one at a time. Linux and the earlier build give all ten.
#   Now the fifth `shmget` gets ENOMEM, and nothing is said.
# Cause: crates/linux/src/memory/segments.rs maps a segment at `shmget` and keeps it, and `check` in limits.rs counts every region. Linux counts only what is attached.
#   So it is with what `must_stay` keeps after a `munmap`: a keyed segment, even once it is removed, and by reading, memory that a child shares. Only read.
# Fix: leave out of the count what is detached or abandoned, as for `Marks::HIDDEN`, and count a segment at `shmat`.
# Control: no limit is set.
# Repeats: 2 of 2 runs; the control 0 of 2
build job
limit=limit; [ -z "${CONTROL:-}" ] || limit=
[ "$("$dir/job" $limit)" = 10 ] || unsure "it fails natively"
found=$(timeout 50 "$ts" run --nodes 2 -- "$dir/job" $limit) || unsure "status $?"
[ "$found" = 10 ] || bug "it got $found segments of 10"
holds "it got all ten"
