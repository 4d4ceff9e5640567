# `slow-input-costs-a-job-its-checkpoint`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression; 10ef0cda holds. In `slow | program | reader` there is no dialogue: the writer only pauses, as `sort` does. One of two nodes is lost. After a pause of 15 s the job gives up its committed checkpoint. It is stopped, and the same command is refused for good, with both nodes back.

**Cause.** `may_be_deadlocked` in crates/streams/src/replayed.rs takes any slow writer for one that awaits an answer, and `end_deadlock` in crates/origin/src/epoch.rs then makes the job unrepeatable. Confirmed by the warning. launching.md admits it.

**Fix.** Held output is no longer released for a writer that is silent, so [the hang that this was to mend](dialogue-over-pipes-never-ends.md) is open again.

**Test.** `tests/bugs/cases/slow-input-costs-a-job-its-checkpoint`.
