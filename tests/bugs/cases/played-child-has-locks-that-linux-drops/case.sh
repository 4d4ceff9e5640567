# Class: broken-promise
# Needs: plain use
# Promise: `as-linux`. compatibility: `munlockall`, `munlock` and `msync` are full
# Happens: just after `fork`, a child maps a page under `mlockall(MCL_FUTURE)` and calls `munlockall`. MADV_DONTNEED then fails, and the old bytes stay.
#   Its `msync(MS_INVALIDATE)` of a page that only its parent has locked gives EBUSY. On Linux both succeed. New since locks are remembered.
# Cause: `change` (linux/src/memory/locks.rs:76) changes no mark while a child is played, but `mmap` sets one, and `msync` reads the parent's. Read, and it fits the control.
# Fix: separate a played child at any call of the `mlock` family, and at `msync` with MS_INVALIDATE.
# Control: the child sleeps first, and so has its own copy.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
when=at-once; [ -z "${CONTROL:-}" ] || when=later
right="msync 0, byte 0"
[ "$("$dir/job" $when)" = "$right" ] || unsure "Linux differs"
found=$(timeout 60 "$ts" run --nodes 2 -- "$dir/job" $when) || unsure "status $?"
[ "$found" = "$right" ] || bug "$found"
holds "as on Linux"
