# new-reader-loses-earlier-standard-error

**Showed.** `run ... 2>&1 | tee log` was stopped and given again. The new reader got standard output from its first byte, and none of the earlier lines of standard error.

**Cause.** Standard error was copied only if it was a file.

**Fix.** It is copied too if it is the pipe of a held output, and sealed at each cut and at the program's end. A new reader gets that copy just before the output.
If the copy is not whole, the same command is refused.

**Not chosen.** To hold standard error with standard output would keep their order, and need one copy only. But `2>&1 | tee log` would then show no progress between checkpoints.

**Test.** `tests/bugs/cases/new-reader-loses-earlier-standard-error`.

**Cost.** Room for the copy, and three syncs at a checkpoint or exit that follows a line. The new reader gets the earlier lines of standard error together, first. Our own earlier messages are not given again.
