# `command-gets-a-childs-old-pid`

**Found by** a model that checked the changed tests, and wrote none of them.

**Showed.** After a resume, a command's task gets the pid by which the job knows a forked child. A signal for that pid halts the job.

**Cause.** The child keeps its first pid, which the kernel is free to give to another process.

**Open.** [The halt](signal-for-a-childs-old-pid-hits-a-command.md) took away the wrong answer. Keeping commands off that pid has not been tried.

**Test.** `tests/bugs/cases/command-gets-a-childs-old-pid`.
