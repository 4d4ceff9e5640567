# `script-passes-over-a-run-in-another-directory`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm whose nodes cannot write the user's home, a `--binary` script enters a sample's directory, and skips a step whose output is there. It is stopped, and submitted again. It should give 125 and name the run. It is COMPLETED, and its next step has taken 30 of 60 lines. The warning about the home speaks only of snapshots.

**Cause.** crates/tessellate/src/jobs.rs:199 looks only in the wrapper's own directory and in the state directory's list. The run's job is below its own directory. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/script-passes-over-a-run-in-another-directory`.
