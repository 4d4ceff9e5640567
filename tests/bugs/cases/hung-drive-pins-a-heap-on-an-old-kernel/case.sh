# Class: broken-promise
# Promise: `memory-budget`, `failed-disk`.
# Happens: as `hung-drive-pins-a-dead-workers-heap`, where there is no `process_mrelease`, as before Linux 5.15.
# Cause: nothing else frees the memory of a process that has one thread stuck on a disk.
# Limit: 150
needs_root; build old-kernel
[ -n "${IS_OLD:-}" ] || IS_OLD=1 exec "$dir/old-kernel" bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/../hung-drive-pins-a-dead-workers-heap/case.sh"
