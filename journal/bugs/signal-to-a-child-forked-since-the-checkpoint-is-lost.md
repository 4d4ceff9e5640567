# `signal-to-a-child-forked-since-the-checkpoint-is-lost`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** After a checkpoint the program forks a child, which waits for SIGUSR1. Another process sends that, the child ends, and its parent says so. A worker is killed. The child is forked again, and never gets the signal. The job waits for ever, with no warning. A child that only counted signals would give a wrong answer.

**Cause.** crates/origin/src/process/outside.rs:42. A repeat is for a process id, and is dropped in silence if the checkpoint has no such process. Read; the outcome fits it.

**Fix.** The job halts if the checkpoint lacks the process of a signal that is to be repeated, unless that process ignored it.

**Cost.** That halt. `--reset-connections` goes on without the signal.

**Test.** `tests/bugs/cases/signal-to-a-child-forked-since-the-checkpoint-is-lost`.
