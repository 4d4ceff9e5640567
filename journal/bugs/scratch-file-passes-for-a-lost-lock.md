# `scratch-file-passes-for-a-lost-lock`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The job lists its working directory, as Python does for its imports. It has a scratch directory with one file at its checkpoint, and removes it later. It takes no lock. Another task writes a file of its own in the working directory. A worker is killed. The job should go on, and did before 8f31c0c5. It halts: "the job had scratch locked at its checkpoint". A short file from mkstemp does the same, and so does `resume`.

**Cause.** crates/rollback/src/tracker/turns.rs:67 (`may_release`) takes any small thing that was made exclusively and removed for a lock. restore/turns.rs:231 then halts at any new entry of any listed directory. Read; the message confirms it.

**Fix.** Where it is doubtful that something is a lock (a name that the job removed, or a text that it wrote), only a name that has gone from a listed directory counts, and no new one.

**Test.** `tests/bugs/cases/scratch-file-passes-for-a-lost-lock`.

**Cost.** If it is a lock, a turn of others' that only adds names goes unnoticed.
