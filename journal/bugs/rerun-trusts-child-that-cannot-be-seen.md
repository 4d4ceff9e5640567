# A child that could not be followed was trusted

**Showed.** A set-user-id child's input was corrected, and the same command gave the old answer.

**Cause.** Such a program loses its rights if it is traced, so nothing sees what it reads.

**Fix.** The tracer lets go before such a program, a debugger, a mount or an `io_uring`, and the checkpoint says so. The same command is then refused. `resume` goes on, and so does a requeue of the Slurm job that took the checkpoint.

**Test.** `tests/bugs/cases/rerun-trusts-child-that-cannot-be-seen`.

**Cost.** That refusal, which is for every job with a child where `ptrace` is forbidden.
