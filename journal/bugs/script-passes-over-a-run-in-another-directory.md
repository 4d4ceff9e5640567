# `script-passes-over-a-run-in-another-directory`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** in a real Slurm whose nodes cannot write the user's home, a `--binary` script enters a sample's directory, and skips a step whose output is there. It is stopped, and submitted again. It should give 125 and name the run. It is COMPLETED, and its next step has taken 30 of 60 lines. The warning about the home speaks only of snapshots.

**Cause.** The wrapper looked only in its own directory and in the user's list of jobs.

**Fix.** The wrapper lists the other directories of its runs in its own `.tessellate`, until none is unfinished.

**Cost.** One small file.

**Test.** `tests/bugs/cases/script-passes-over-a-run-in-another-directory`.
