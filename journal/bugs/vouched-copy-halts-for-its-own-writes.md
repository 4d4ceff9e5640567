# `vouched-copy-halts-for-its-own-writes`

**Found by** a model that tested backups and upgrades, and wrote none of the code.

**Showed.** Since its checkpoint a job has removed a scratch directory and rewritten its output. Its launcher is killed, and the whole project is moved by `cp -a`. `resume --trust-copy` halts: "the job had scratch locked at its checkpoint ... and another process has changed out". Nobody has. A lock, a SQLite database in WAL mode, or a removed link or FIFO does the same. `--keep-new-files` gets past it, but vouches for more than the user knows.

**Cause.** crates/rollback/src/restore/turns.rs takes another inode at a name for another process's write, even with the length and time that the job left. Inferred from the messages and the control.

**Fix.** That of [`copied-job-without-a-checkpoint-appends-twice`](copied-job-without-a-checkpoint-appends-twice.md), for each halt at another inode.

**Test.** `tests/bugs/cases/vouched-copy-halts-for-its-own-writes`.
