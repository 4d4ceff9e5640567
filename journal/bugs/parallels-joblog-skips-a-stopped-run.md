# `parallels-joblog-skips-a-stopped-run`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A script has `set -e` and `parallel --joblog log --resume RUN`, the usual way to outlast a time limit. The warning stops the run, and parallel logs it as done, with 143. The next submission skips it, and gives 0 with 30 of 60 lines. Natively the time limit ends parallel too, and nothing is logged.

**Cause.** A script that fails by itself goes on (guard/rehearsal/mod.rs, `judge`), and a write to an open file is no step. Without `set -e` it is ended in time. Read only.

**While it was open.** Holding every process to the files that it has open was built. That ended Snakemake before its retry, and a script that gives `parallel --resume-failed` again, and this case still failed. The line in the log is true, since it has the status. It is `--resume` that skips it, as after any failure of the program, and nothing but the program's name shows that it will.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/parallels-joblog-skips-a-stopped-run`.
