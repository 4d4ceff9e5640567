# A capability lent to `adopt` reached the job

**Showed.** With `CAP_SYS_PTRACE` in the ambient set, the launcher, its daemons and their workers all kept it.

**Cause.** Nothing gave it up.

**Fix.** `adopt` gives it up before it starts any thread or node.

**Test.** `tests/bugs/cases/lent-capability-reaches-the-adopted-job`.
