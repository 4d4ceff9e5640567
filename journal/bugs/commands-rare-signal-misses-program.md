# commands-rare-signal-misses-program

**Showed.** `SIGXFSZ`, `SIGTSTP`, `SIGTTIN` and `SIGTTOU` acted on the launcher, and `SIGSEGV`, `SIGBUS`, `SIGCHLD` and `SIGRTMAX` were lost, when another process sent them to the program.

**Cause.** The program's pid is the launcher's, which took signals by blocking them. To block these would change what its own faults, writes, alarms and terminal do.

**Fix.** The launcher takes every signal that can be caught. Those that it cannot block have one handler (`crates/sys/src/inbox/rare.rs`), which passes on what another process has sent,
with its sender and value. What comes from the kernel, as Ctrl-Z does, acts on the launcher.
