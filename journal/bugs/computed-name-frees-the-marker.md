# `computed-name-frees-the-marker`

**Found by** a model that tried to break the guard's new rule, and wrote none of it.

**Showed.** That very script makes its marker if the name comes from a command, as `mark.$(date +%F)` does. So does one that logs the status, and copies its log after the marker. None of them fails by itself or submits itself again. The marker stands beside 30 of 60 lines.

**Cause.** rehearsal/leave.rs:103 allows an unforeseen step if the script heeds and some own step is like it, though a later step is like it too. Any two redirections are alike. leave.rs:63 makes all steps up to `cp log` the run's. Read, and the control fits.

**Fix.** An unforeseen step can stand only for one whose words differ between the copies. A file that is appended to is a log, and to name it later frees nothing.

**Cost.** None.

**Test.** `tests/bugs/cases/computed-name-frees-the-marker`.
