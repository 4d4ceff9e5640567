# adopt-interrupted-leaves-process-stopped

**Showed.** Ctrl-C during the first commit killed `adopt`, and left the program stopped for ever.

**Cause.** The launcher had sent `SIGSTOP`, and caught no signal yet.

**Fix.** The launcher catches signals from before the hand-over. So the adoption is completed, or fails and lets the program go on, and only then does the job stop.

**Test.** `tests/bugs/cases/adopt-interrupted-leaves-process-stopped`.
