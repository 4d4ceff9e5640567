# `rollback-repeats-a-write-to-a-kernel-setting`

**Found by** a model that read the code.

**Showed.** After its checkpoint the job adds 1 to a setting in /proc/sys, here of a namespace of its own. A worker is killed. It adds 1 again, and ends with status 0.

**Cause.** Files in /proc and /sys were neither rolled back nor logged.

**Fix.** Going back past a write to `/sys` or `/proc` halts the job, as for a device. A process's own settings and `trace_marker` are excepted.

**Test.** `tests/bugs/cases/rollback-repeats-a-write-to-a-kernel-setting`.

**Cost.** That halt.
