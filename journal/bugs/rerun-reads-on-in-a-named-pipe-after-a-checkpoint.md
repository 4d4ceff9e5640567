# `rerun-reads-on-in-a-named-pipe-after-a-checkpoint`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a job takes a checkpoint, then opens the named pipe in its command and reads 30 of 60 lines. The launcher is killed while the writer pauses, and the command is given again, as by a retry loop. The old writer is still there. The job takes the rest of the stream for all of it, and ends with status 0, no warning and a count of 30. Without the checkpoint this is refused.

**Cause.** for the same command, `check_lost_openings` (crates/streams/src/named.rs:68) throws away the note that bytes were taken, and `open_again` (:86) skips its look for the old writer. The checkpoint is at byte 0, so no hash can tell. Read, and it fits the run.

**Fix.** Where the checkpoint has no hash of a named pipe, the same command is refused if an earlier launcher took bytes from that very pipe and a process still has it open.

**Test.** `tests/bugs/cases/rerun-reads-on-in-a-named-pipe-after-a-checkpoint`.
