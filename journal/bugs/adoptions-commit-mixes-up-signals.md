# `adoptions-commit-mixes-up-signals`

**Found by** a model that fixed the bugs of processes.

**Showed.** During an adoption's commit, a signal for one thread went to the whole process, and `SIGTSTP` was lost.

**Cause.** The launcher's inbox knows no threads. And the `SIGCONT` that undid our `SIGSTOP` wiped out every pending stop signal.

**Fix.** A signal from outside can name a thread. Our `SIGSTOP` is dropped through `ptrace`, so no `SIGCONT` is needed.

**Test.** `tests/bugs/cases/adoptions-commit-mixes-up-signals`.
