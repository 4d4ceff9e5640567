# `run-below-a-detached-shell-escapes-the-guard`

**Found by** the model that fixed [own-session-escapes-the-guard-under-pbs](own-session-escapes-the-guard-under-pbs.md).

**Showed.** Under PBS a script has `setsid -w sh -c 'RUN >draft; exit $?'`. The run is stopped. The script uses half an output, and ends with 0.

**Cause.** guard/line.rs takes the leader of the run's session for the script, unless that is the run.

**While it was open.** Following the job's variable across all sessions was built, and this case then held. But a mock of a scheduler's daemon that has that variable itself was taken for the script, and was ended before it could report. Only the session tells the two apart.

**Fix.** Outside Slurm the script is the user's oldest leader of a session that began with the job's id and the array's task, in the same namespace of processes. So it is found after `setsid -f` too, and [an unfinished run never returns to its script](../operating/ending-a-script.md).

**Test.** `tests/bugs/cases/run-below-a-detached-shell-escapes-the-guard`.
