# `own-session-escapes-the-guard`

**Found by** a model that tested the guard of scripts and wrote none of it.

**Showed.** A piped run under `setsid -w` stopped, and its Slurm job was COMPLETED with half an output.

**Cause.** Any other session was taken for a person's, and got no guard.

**Fix.** Under Slurm, a run in another session with no terminal has a guard. That never ends the script, which may be a notebook, but keeps it from succeeding.

**Test.** `tests/bugs/cases/own-session-escapes-the-guard`.
