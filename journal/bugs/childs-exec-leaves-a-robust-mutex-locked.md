# `childs-exec-leaves-a-robust-mutex-locked`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked child locks a robust mutex that it shares with its parent, and calls execve. Natively the parent then gets EOWNERDEAD. Here it would wait for ever; the case gives it 3 s.

**Cause.** crates/linux/src/process/exec.rs:27 goes on to resume_parent without release_locks, for a child that is played.

**Fix.** A played child releases them once its program has started.

**Test.** `tests/bugs/cases/childs-exec-leaves-a-robust-mutex-locked`.
