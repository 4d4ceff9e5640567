# `own-session-escapes-the-guard-under-pbs`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** Under PBS a script starts its run by `setsid -w`, which the README advises, or as Python's start_new_session does. The run is stopped. The script goes on, uses half an output, and ends with 0. own-session-escapes-the-guard was mended only for Slurm.

**Cause.** `line_to_script` in guard/family.rs follows only ancestors of the launcher's own session unless under Slurm, so no guard starts. LSF and Grid Engine share that code. Read, and confirmed by the control.

**Fix.** A run that leads its session belongs to its parent's, if that has the job's variable and no terminal (crates/hosts/src/guard/line.rs). [A shell between the two](run-below-a-detached-shell-escapes-the-guard.md) is left.

**Cost.** Such a script no longer ends with 0 after it has submitted itself, as without `setsid`.

**Test.** `tests/bugs/cases/own-session-escapes-the-guard-under-pbs`.
