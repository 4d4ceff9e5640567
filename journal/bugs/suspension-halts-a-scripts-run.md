# `suspension-halts-a-scripts-run`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** a real Slurm suspends a `--binary` job for 16 s, as gang scheduling and PreemptMode=SUSPEND do. The launcher gives up a healthy node, "silent for 8s". So all work since the last checkpoint is lost, and a program that has run a command, as here, halts with 125. Without `--binary` a suspension costs nothing.

**Cause.** crates/wrap/src/lib.rs, `run`. The launcher is traced, so its SIGSTOP takes effect only when the wrapper passes it on, and the wrapper has been stopped too. Only one thread waits, and the others count the suspended nodes' silence. Read, and the control fits it.

**Fix.** A run suspends itself when it finds its SIGSTOP waiting for a suspended wrapper. A wrapper that is continued wakes any run that did so too late. Not to trace the run would let a script see a killed run's end.

**Test.** `tests/bugs/cases/suspension-halts-a-scripts-run`.
