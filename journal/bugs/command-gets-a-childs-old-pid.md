# `command-gets-a-childs-old-pid`

**Found by** a model that checked the changed tests, and wrote none of them.

**Showed.** After a resume, a command's task gets the pid by which the job knows a forked child. A signal for that pid halts the job.

**Cause.** The child keeps its first pid, which the kernel is free to give to another process.

**Fix.** Before a traced command makes a task, the tracer looks at the last pid given out. If one of the job's old pids is among the next 256, it uses them up with short threads. [The halt](signal-for-a-childs-old-pid-hits-a-command.md) stays for when others take more than that in the same instant.

**Test.** `tests/bugs/cases/command-gets-a-childs-old-pid`.
