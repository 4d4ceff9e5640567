# adopt-aborts-program-that-is-making-a-thread

**Showed.** A program that starts threads for each batch aborted just after its adoption, with "rseq registration failed". The original was gone.

**Cause.** A thread that was being made had been told by glibc to register, and glibc aborts when `rseq` then fails.

**Fix.** In a program that was adopted, `rseq` succeeds and stores a negative CPU number, so glibc falls back to `getcpu`. `execve` ends that.

**Test.** `tests/bugs/cases/adopt-aborts-program-that-is-making-a-thread`. The case is a race, and held once in our run of the old code. `adopted-thread-cannot-register` shows the same without one.

**Cost.** A saved thread has one more flag.
