# Review of the fixes against other users

**Tried.** A second user, with a bare numeric id, in sticky and open directories and in a daemon's place. Ordinary use under `umask 002`, in a project's
directory that is setgid or has a default ACL: the only new refusal was of a `--job-dir` that the group can write, and it gives the remedy. NFS was not tried.

**Broke.** `stranger-speaks-in-a-sticky-job-directory` is fixed. So, later, were `key-goes-to-whoever-rewrites-slurms-streams` and `job-directory-can-be-renamed-by-others`.

**Changed tests.** No case's body was changed.

**The fix for sticky directories.** Another user's FIFOs, links and directory were put in place of the status, the socket and the record's address. `status` and `resume`
believed none and waited for none. Such a name does keep `resume` from starting.

## MUNGE

**Broke, and fixed.** [It was required even if Slurm does without it](bug-unused-munge-stops-slurm-jobs.md).

## A second review

**Tried.** A member of a project's group, against a running job, and a stranger in `/var/tmp`. Ordinary use under `umask 002`, in a setgid project's directory, with a home
that is a link or is missing, and in a user namespace. The cases of five groups were run below a directory that a group can write, where the fence goes through a descriptor. NFS was not tried.

**Broke, and fixed.** `planted-undo-directory-is-used`, `stranger-switches-off-the-machines-witness`, and [a refusal that left a directory](bug-refusal-leaves-a-directory.md).

## A review of those fixes

**Held.** A real Slurm with `auth/none`: `doctor`, `run`, a stop and `remove` worked, and left no secret. A colleague replaced the stores of a running job with
files, links and FIFOs: checkpoints failed with the owner's name, and nothing was written there. Root squash and NFS were not tried.

**Broke, and fixed.** `job-directory-can-be-renamed-by-others`, with the fence's climb, and `unreadable-output-halts-the-job`.

**Weak spots.** A project's members can still move a job or its stores away. A store reads its ledger and segments by name, so they can also stall it with a FIFO.
If a job's directory is moved, and a copy is resumed under its name, a launcher that sleeps between a check and its call makes that one call.
