# `rollback-blanks-a-twins-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A job's launcher is killed. Another run empties the file on its standard error, and writes the very same lines there. `resume`, with another file, blanks the last of them.

**Cause.** crates/streams/src/errors.rs knows the job's writes by their place and bytes.

**Open.** Sparing a file that is younger than the job's last note was built. This case then held, but one line that the script appends after the failure makes the file younger too, and the job's count then came twice. A file that was rewritten with the same bytes differs from the job's own only in its time.

**Test.** `tests/bugs/cases/rollback-blanks-a-twins-standard-error`.
