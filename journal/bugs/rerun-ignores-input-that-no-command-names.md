# A child's input that no command named went unchecked

**Showed.** A script read a file that neither command named. It was corrected during a stop, and the same command gave the old answer.

**Cause.** What a child read was guessed from the words of its command.

**Fix.** In a job with a directory, a helper follows each child and its descendants with `ptrace` (`sys/child/observer.rs`), and the origin notes each file that they open, look for or list (`files/observed.rs`). The machine's own programs and libraries are left out. Seccomp would be quicker, but it stops `sudo`, stays on a child that outlives us, and lets a signal fail any `open`.

**Test.** `tests/bugs/cases/rerun-ignores-input-that-no-command-names`.

**Cost.** A child stops twice for each system call, and each name that it first changes costs a sync of the log. No debugger can attach to it from outside.
