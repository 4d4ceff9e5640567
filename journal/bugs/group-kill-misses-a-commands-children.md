# `group-kill-misses-a-commands-children`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked worker leads a group of its own, and runs a command by `system`. The program cancels it by kill(-worker, SIGKILL), as a time-out does, and writes the result itself. Natively the whole group dies. Here `kill` gives 0, but what the shell has started lives on, and overwrites the result. The status is 0, and nothing is said.

**Cause.** crates/tasks/src/send.rs:96 signals the real group only if its leader has called execve and has not been waited for. Otherwise it signals only the children that the table knows.

**Fix.** A group's signal goes once to the real group, whoever leads it, and once through the table to each forked member.

**Test.** `tests/bugs/cases/group-kill-misses-a-commands-children`.
