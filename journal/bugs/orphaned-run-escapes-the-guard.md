# `orphaned-run-escapes-the-guard`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A script has a subshell or a helper start its run in the background and note the pid, and then waits for that to go. The run is stopped. The script uses half an output, and ends with 0.

**Cause.** `line_to_script` in guard/family.rs goes by parents, and this launcher's has ended, so no guard starts. Read, and confirmed by the control.

**Fix.** A run that has no ancestor in the job takes the leader of its session for the script, or under Slurm `SLURM_TASK_PID` (crates/hosts/src/guard/line.rs).

**Cost.** If the script polls in a loop that no copy can leave, the stopped run ends up to 20 s later.

**Test.** `tests/bugs/cases/orphaned-run-escapes-the-guard`.
