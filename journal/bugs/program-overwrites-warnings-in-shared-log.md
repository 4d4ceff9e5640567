# The program wrote over warnings in a shared log

**Showed.** With `>log 2>&1`, the program's first output replaced a warning of ours.

**Cause.** The first epoch put the offset back to where it was before the warning.

**Fix.** The first epoch moves no offset. Nor does a message of ours write over anything: if the offset is not at the end, it is appended.

**Test.** `tests/bugs/cases/program-overwrites-warnings-in-shared-log`.
