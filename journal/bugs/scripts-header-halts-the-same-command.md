# `scripts-header-halts-the-same-command`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script writes a table's header, and its job appends the rows by name. The launcher is killed after a checkpoint and one more row. The script is run again, as a requeue does, and writes the same header. The job should go on, and did before 8f31c0c5. It halts, each time: "another process has cut or rewritten it". Nobody but the job's own script has touched the file. After a clean stop it goes on.

**Cause.** crates/rollback/src/restore/others.rs:312 (`is_joint`) halts if the file is shorter than at the checkpoint, though all that it lacks is the job's own rows. Read; the message confirms it. A recovery after logrotate's copytruncate of an older log now halts there too.

**Fix.** That halt no longer applies to a command that is given again.

**Test.** `tests/bugs/cases/scripts-header-halts-the-same-command`.

**Cost.** Two jobs that append to one file, and are both given again, can still bring back each other's undone lines.
