# A commit changed a file's ctime

**Showed.** A program removed one of a file's two names. At the next checkpoint the file's time of change moved, which `tar` takes for a
change.

**Cause.** The file had been linked into the undo directory, and the commit removed that link.

**Fix.** A written file whose names are all known needs no link. Where we do make or remove one, the program goes on seeing the time from
before, as it does when we widen a mode.

**Test.** `tests/bugs/cases/commit-changes-a-files-ctime`.
