# `touch-of-a-locked-output-halts-a-recovery`

**Found by** a model that tested these fixes and wrote none of them. It came with [the rollback that minds others](../failures/files-beside-others.md).

**Showed.** a job makes its output and holds an exclusive flock on it throughout, as HDF5 and netCDF-4 do. The user touches the file, as against a scratch disk's purge. A worker is killed, and the job halts: "both the job and another process have changed it". Nobody else changed a byte.

**Cause.** any lock makes a file common (crates/rollback/src/restore/wanted.rs, is_common), and a new time counts as another's write (others.rs:216). Confirmed by the message. By reading, so it is for an older file that the job edits in place without a lock.

**Fix.** A file of the job's making, which it has had wholly and exclusively locked since before the cut, is an output.

**Cost.** A `touch` still halts the job if that lock was released or lost, or if the file is older and edited in place.

**Test.** `tests/bugs/cases/touch-of-a-locked-output-halts-a-recovery`.
