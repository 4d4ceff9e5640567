# `clearing-old-jobs-discards-one-that-has-just-run`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A job has its record in etcd, and a standby on another machine, with a directory and a home of its own, as docs/failures.md allows. The launcher is lost, and the standby takes over. Much later the job is stopped there. Just then the first machine clears up with `jobs --remove-older-than`. That should remove at most the dead launcher's directory. It ends the job in etcd and deletes both copies of its checkpoint, which is a second old. `resume` on the standby's machine says that the job has finished. A plain `remove` of the stale directory takes the same path.

**Cause.** crates/tessellate/src/jobs.rs:62 takes the age from that directory's own note. crates/launcher/src/remove.rs:67 knows a directory to be superseded only through the state directory, and only if it can see the newer one. The record in etcd is up to date, so `is_outdated` does not help. Read, and the outcome fits.

**Fix.** The record notes the highest revision that a launcher has stamped in its directory. A directory whose stamp is lower gets no `discard::Title`, so only it is cleared. Asking the stores was rejected, since they may be out of reach, and the record is ended first.

**Test.** `tests/bugs/cases/clearing-old-jobs-discards-one-that-has-just-run`.

**Cost.** A field in the record, in format 4.
