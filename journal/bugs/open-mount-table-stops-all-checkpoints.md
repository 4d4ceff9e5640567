# `open-mount-table-stops-all-checkpoints`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A program reads /proc/mounts and leaves it open, as after `setmntent` with no `endmntent`. No checkpoint is ever taken. At the stop it warns that the file "might not open again", and all the work is lost. Such a job can never outlast a time limit. The stop itself takes 30 s, and over 40 s if a `checkpoint` was asked for.

**Cause.** The kernel names that file /proc/PID/mounts, and `named` (crates/origin/src/files/saved/capture.rs:233) takes any such name for a process that may vanish. This one is the launcher itself. Read, and the message confirms it.

**Fix.** The launcher's own `mounts`, `mountinfo`, `cgroup` and `net` are saved as names under `/proc/self`, which any later launcher can open.

**Test.** `tests/bugs/cases/open-mount-table-stops-all-checkpoints`.
