# `orphaned-helpers-retry-is-cancelled`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A Slurm script starts a helper by `(nohup bash helper &)`, and waits for it by `tail --pid`. The helper has `until RUN; do ...; done`. The run stops once. The helper should try again and finish. The Slurm job is cancelled at once. A regression of c57f5305.

**Cause.** guard/line.rs gives the line [run, script], without the helper, which is the run's living parent. So only the script's text is asked for a word that looks at a status. Nor is the helper held: with `RUN; touch done` it makes its marker. Read, and confirmed by the control.

**Fix.** Only a run that is itself the orphan is given the script.

**Cost.** Under Slurm, a run below an orphaned helper has no guard, as before: compare [run-below-a-detached-shell-escapes-the-guard](run-below-a-detached-shell-escapes-the-guard.md).

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/orphaned-helpers-retry-is-cancelled`.
