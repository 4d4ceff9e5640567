# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. compatibility: `flock` is full. files/mapped/locks.rs: "The lock never lasts longer than on Linux"
# Happens: a forked worker locks and maps a file, and later calls `execve`. After `wait` has returned, its parent's `flock(LOCK_NB)` finds the file still
#   locked by the dead child, with status 0. On Linux the lock went at `execve`. New with the locks that mappings keep.
# Cause: `close_for_child` (origin/src/files/mod.rs:296) closes only Fd(0) and up at a separate child's `execve`. The hidden slots of FOR_MAPPINGS stay until
#   `ProcessGone`, which comes after the child's memory is freed, and races with the command and its end. Read, and it fits the control.
# Fix: close those too, once its mappings are saved and before the command runs, which may want the lock itself. Or hold the command's end back until then.
# Control: the worker does not map the file.
# Repeats: 6 of 6 runs; the control 0 of 2
build job
truncate -s 1M index
how=mapped; [ -z "${CONTROL:-}" ] || how=plain
[ "$("$dir/job" $how)" = 0 ] || unsure "it is locked on Linux"
found=$(timeout 100 "$ts" run --nodes 2 -- "$dir/job" $how) || unsure "status $?"
[ "$found" = 0 ] || bug "the file was still locked after $found of 10 children had been waited for"
holds "each lock went with its child"
