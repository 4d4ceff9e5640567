# What a job kept for recovery left no room for its output

**Showed.** The program was told that there was no room, and exited 0 with its output cut short, or 1. That happened beside stores that were apart
from the job's directory, beside a deleted input or piped input before the first commit, and in `fallocate` or `open`.

**Cause.** [The first fix](committed-checkpoint-crowds-out-the-output.md) knew only writes, only the job directory's file system, and only commits.

**Fix.** `files/room.rs` halts the job in all of these. A store's file system is known by its size, which is the same from any machine.

**Test.** `tests/bugs/cases/recovery-data-crowds-out-the-output`.

**Cost.** A program that would have coped with the error is halted there too, as on another disk of just a store's size. A store's list has a new field.
