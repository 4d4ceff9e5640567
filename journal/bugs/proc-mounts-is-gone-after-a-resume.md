# `proc-mounts-is-gone-after-a-resume`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A program asks what its root file system is, by `getmntent`, and reads its network's routes. It does so before and after a stop and a `resume`. The answers should be the same. Afterwards /proc/mounts, /etc/mtab, /proc/self/mountinfo, /proc/self/root and all of /proc/net give ENOENT, with no warning, and the status is 0. tests/guests/interfaces.c dies of SIGSEGV so.

**Cause.** /proc/self is made to lead to the job's first pid (crates/origin/src/files/made_up/tree.rs:52), and these names under it are left to the kernel (:120). After a resume that pid is nobody's, or a stranger's, whose mounts and root the program would then get. Read, and the outcome fits.

**Fix.** A path under any id of the job's, a thread's or a child's too, reaches the kernel only as one under the launcher's `/proc/self` (`for_kernel`). To save such a file while it is open is [another bug](open-mount-table-stops-all-checkpoints.md).

**Test.** `tests/bugs/cases/proc-mounts-is-gone-after-a-resume`.

**Cost.** None.
