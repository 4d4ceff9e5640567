# exec-fails-after-resume-under-lower-limit

**Showed.** After a resume under a lower hard limit, every `system` gave 127, and the job exited 0.

**Cause.** A child was given each limit that the checkpoint held, and gave up when one was refused.

**Fix.** A limit that the machine does not allow is lowered to what it does. Any other failure to set a child up halts the job: only the errno of `execve` itself reaches the program.

**Test.** `tests/bugs/cases/exec-fails-after-resume-under-lower-limit`.

**Cost.** A halt, since the program would take our failure for the command's, and go on without its result.
