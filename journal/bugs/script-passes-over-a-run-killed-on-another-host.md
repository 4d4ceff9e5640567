# `script-passes-over-a-run-killed-on-another-host`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm, a `--binary` script skips a step whose output is there. Its run has a checkpoint, and is killed, as at the end of KillWait. The next submission begins at once on another node, as in a chain by `--dependency`. It should give 125 and name the run, as it does on the same node. It is COMPLETED, and its next step has taken 30 of 60 lines.

**Cause.** Only runs that were stopped or halted counted, and a dead launcher of another host seems to be running for 90 s.

**Fix.** Once the script has ended, every run of it that has a checkpoint and has not finished counts.

**Cost.** None.

**Test.** `tests/bugs/cases/script-passes-over-a-run-killed-on-another-host`.
