# `crash-after-a-resume-leaves-no-core`

**Found by** a test of the operator's tools.

**Showed.** A program crashes after a checkpoint, and leaves its core. `resume` tries again, and it crashes again. There should be a core of that crash. The job says "cannot write its core: File exists", and the core at that name is still the first one's, even if that was cut short for lack of room, or was of another crash. Natively the second run has another pid, and Linux replaces an old core in any case.

**Cause.** crates/launcher/src/inspect/crash.rs:86 opens `core.PID` with `create_new`, and a job keeps its pid for life. Read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/crash-after-a-resume-leaves-no-core`.
