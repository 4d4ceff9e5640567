# exit-kills-child-that-is-being-started

**Showed.** A program exited while the child of a `posix_spawn` waited to open a named pipe. The command never ran, and the status was 0.

**Cause.** Such a child is played by one of the program's threads, and was killed so that the program could end.

**Fix.** The program counts as ended once all of its other threads have gone, and its files are closed then. The child is waited for like any forked one that outlives it.

**Test.** `tests/bugs/cases/exit-kills-child-that-is-being-started`.

**Cost.** A child that stays blocked holds up the job's end for 5 s.
