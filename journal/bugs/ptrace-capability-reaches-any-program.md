# A file capability reached every user's program

**Showed.** After `setcap cap_sys_ptrace+ep`, any program ran in a worker that had the capability.

**Cause.** Workers are started from the same file, and nothing gave capabilities up.

**Fix.** A file with capabilities refuses to run. To drop them would not do: Linux starts such a file in secure mode, which clears the signal that
ends a worker with its daemon, and takes variables out of the program's environment. The capability is now lent to one `adopt` command instead.

**Test.** `tests/bugs/cases/ptrace-capability-reaches-any-program`.

**Cost.** An installation that used `setcap` must undo it.
