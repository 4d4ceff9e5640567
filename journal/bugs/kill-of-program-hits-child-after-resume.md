# A command's signal for the program went to a forked child

**Showed.** A job was resumed by a launcher that had a forked child's old pid, as may happen in a new container. A command's `kill $PPID` then went to that child.

**Cause.** `signal_by_old_pid` left a pid alone if one of the job's processes had it, but did not count the launcher among them.

**Fix.** It does now. So in such a job commands cannot signal that child: what they send to its pid goes to the program.

**Test.** `tests/bugs/cases/kill-of-program-hits-child-after-resume`.
