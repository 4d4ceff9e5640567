# daemon-outlives-killed-launcher

**Showed.** A daemon that a command had left went on after `kill -9` of the launcher.

**Cause.** Only direct children died with the launcher.

**Fix.** A reaper process kills all that have [the job's mark](rollback-leaves-grandchildren-running.md).

**Test.** `tests/bugs/cases/daemon-outlives-killed-launcher`.
