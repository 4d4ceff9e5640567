# `rollback-blanks-a-twins-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A job's launcher is killed. Another run empties the file on its standard error, and writes the very same lines there. `resume`, with another file, blanks the last of them.

**Cause.** crates/streams/src/errors.rs knows the job's writes by their place and bytes.

**Tried.** Sparing a file that is younger than the job's last note. One line that the script appends after the failure makes the file younger too, and the job's count then came twice.

**Fix.** No launcher blanks an earlier one's lines. It leaves out their repeats: see [the rule](../failures/standard-error.md).

**Cost.** A line that comes out differently stays in both forms.

**Test.** `tests/bugs/cases/rollback-blanks-a-twins-standard-error`.
