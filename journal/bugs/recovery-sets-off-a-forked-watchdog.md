# `recovery-sets-off-a-forked-watchdog`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program sends a heartbeat every second to a forked watchdog, which allows 10 s. A worker is killed 11 s after a checkpoint, and the recovery takes well under a second. The watchdog's `alarm` goes off at once, and it kills the program: status 137. `resume` fails in the same way. By default a checkpoint is up to an hour old.

**Cause.** Timers are saved as times on the job's clock (crates/tasks/src/timers.rs:28), and not as time left, and crates/launcher/src/clock.rs:16 lets that run on. So the program sees a pause not of the recovery's length, but of the checkpoint's age. Read; the outcome fits it.

**Fix.** Timers keep the time that they had left: see `timers-run-on-while-the-job-is-stopped`.

**Test.** `tests/bugs/cases/recovery-sets-off-a-forked-watchdog`.
