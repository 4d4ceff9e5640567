# Review of the fixes against other users

**Tried.** A second user, with a bare numeric id, in sticky and open directories and in a daemon's place. Ordinary use under `umask 002`, in a project's
directory that is setgid or has a default ACL: the only new refusal was of a `--job-dir` that the group can write, and it gives the remedy. NFS was not tried.

**Broke.** `stranger-speaks-in-a-sticky-job-directory` is fixed. So, later, was `key-goes-to-whoever-rewrites-slurms-streams`. `job-directory-can-be-renamed-by-others` is open.

**Changed tests.** No case's body was changed.

**The fix for sticky directories.** Another user's FIFOs, links and directory were put in place of the status, the socket and the record's address. `status` and `resume`
believed none and waited for none. Such a name does keep `resume` from starting.

## MUNGE

**Broke, and fixed.** [It was required even if Slurm does without it](../bugs/unused-munge-stops-slurm-jobs.md).

## A second review

**Tried.** A member of a project's group, against a running job, and a stranger in `/var/tmp`. Ordinary use under `umask 002`, in a setgid project's directory, with a home
that is a link or is missing, and in a user namespace. The cases of five groups were run below a directory that a group can write, where the fence goes through a descriptor. NFS was not tried.

**Broke, and fixed.** `planted-undo-directory-is-used`, `stranger-switches-off-the-machines-witness`, and [a refusal that left a directory](../bugs/refusal-leaves-a-directory.md).

## A review of those fixes

**Held.** A real Slurm with `auth/none`: `doctor`, `run`, a stop and `remove` worked, and left no secret. A colleague replaced the stores of a running job with
files, links and FIFOs: checkpoints failed with the owner's name, and nothing was written there. Root squash and NFS were not tried.

**Broke, and fixed.** [The fence's climb](../bugs/moved-fence-climbs-astray.md), and `unreadable-output-halts-the-job`.

## A review of that review

**Held.** `recvmmsg` under `adopt` and under a refusal: on a Unix stream, with a time-out, with `MSG_WAITALL`, and at the stream's end. Datagram sockets are refused before the stop.
Unreadable output with `2>&1` and `>>`, and unreadable input.

**Broke, and fixed.** `job-on-an-open-volume-is-refused`, [a planted store](../bugs/planted-store-is-read.md), and output in a closed directory.

**Weak spots.** `job-directory-can-be-renamed-by-others` and `moved-jobs-launcher-makes-one-late-call` are open. A store still syncs some directories by name, so a FIFO that comes
just after their check could stall it. Output to another's file that can be read but not opened to write still halts a job at a recovery, as `run` warns.
