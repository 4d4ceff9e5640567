# Names could be planted above a job's directory, or in it

**Showed.** Another user's directory or link on the way to a job's directory was used, and so was their `record` or a link in a note's place inside a
sticky one.

**Cause.** Paths were followed and written without a look at any owner.

**Fix.** `ours::check` follows the path by descriptor, and refuses another's entry in any directory that all can write. The record and `./.tessellate`
are checked as well, and notes are made anew.

**Test.** `tests/bugs/cases/names-planted-beside-a-job`.

**Cost.** A job directory below another user's directory in `/tmp` or `/scratch` is refused, since anyone could have made that.
