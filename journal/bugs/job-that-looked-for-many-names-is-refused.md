# `job-that-looked-for-many-names-is-refused`

**Found by** a review, a run on machines or a lead.

**Showed.** a job asks of 201,000 outputs whether they exist yet, and is stopped. Nothing changes. The same command is refused, since "it has looked for over 200000 names". No page gives that limit. Nothing is lost, and both the stop and the refusal name `resume`. But a script or an engine that gives the command again halts.

**Cause.** crates/identity/src/lib.rs:194 stops noting names at MOST_SEARCHES (line 47), and crates/identity/src/check.rs:323 then doubts the job for good. Confirmed by the control.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/job-that-looked-for-many-names-is-refused`.
