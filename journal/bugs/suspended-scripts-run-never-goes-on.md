# `suspended-scripts-run-never-goes-on`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** all processes of a `--binary` command get SIGTSTP, and later SIGCONT. The program stays stopped for ever, and `status` says "running". In a real Slurm, `scontrol suspend` and `resume`, as gang scheduling and PreemptMode=SUSPEND do them, left 4 of 13 such jobs so. This case fixes the order of the signals.

**Cause.** the wrapper, which traces the launcher, stops first. The launcher's SIGTSTP has a handler (crates/sys/src/inbox/rare.rs:65), so it waits for the tracer. SIGCONT is read from the signalfd without the tracer, and overtakes it. The program gets SIGCONT and then SIGTSTP. Read, and the fixed order confirms it.

**Fix.** A launcher that takes SIGCONT first waits for any handler that is due, and passes on what that brings before it.

**Again.** Under load it still hung in about one run of 20. The thread that follows suspensions is older than the inbox, and blocked nothing. It could take the signal that carries SIGTSTP, and put it back only after SIGCONT had been passed on. It now blocks those signals.

**Test.** `tests/bugs/cases/suspended-scripts-run-never-goes-on`.
