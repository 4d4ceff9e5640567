# `finished-standbys-terminal-output-is-cut`

**Found by** a model that tested the fixes of the standby and wrote none of them. No release had it.

**Showed.** A node finished a job that printed to a terminal. The same command with `>out` exited with 0 and an empty file.

**Cause.** The fix of `same-command-repeats-what-the-standby-finished` let any output take a terminal's place, as a rerun does. But here nothing is printed again.

**Fix.** The command is refused unless its output is the job's, or only a log.

**Cost.** None.

**Test.** `tests/bugs/cases/finished-standbys-terminal-output-is-cut`.
