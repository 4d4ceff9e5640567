# `refused-command-ends-the-standbys-job`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A node has taken a job over, and runs it. The user gives the same command from a new shell, in which one variable differs. It is refused, rightly. But it has already made the node's launcher exit, with no checkpoint. No other node takes over. The job that was running well is halted, and its work since the last checkpoint, up to an hour, is lost. The refusal says nothing of that.

**Cause.** crates/launcher/src/earlier.rs:50 dismisses the deputy before the checks at :79 and :80. crates/launcher/src/resume.rs:113 does so before it has read the key or reached a host, so a mistyped `resume` does the same. Read, and confirmed by standby.log.

**Fix.** The same command is compared with the record, and `resume` reads its key, before either asks a deputy for the job.

**Cost.** None. A refusal that needs the checkpoint, such as for a changed input, still comes after the deputy has left.

**Test.** `tests/bugs/cases/refused-command-ends-the-standbys-job`.
