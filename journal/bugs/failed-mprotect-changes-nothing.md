# `failed-mprotect-changes-nothing`

**Found by** a model that fixed the bugs of processes.

**Showed.** An `mprotect` that failed with `EACCES` changed nothing, where Linux changes the part before.

**Cause.** All parts were checked first.

**Fix.** It changes what lies before the forbidden part.

**Test.** `tests/bugs/cases/failed-mprotect-changes-nothing`.
