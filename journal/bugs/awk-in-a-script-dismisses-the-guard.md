# `awk-in-a-script-dismisses-the-guard`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression of 2c8ba6da, which brings back a bug of 0.2.0. A script without `set -e` has a run, then `awk '{ print NR, $0 }'`, then `rm input`. The run stops. The script goes on: it publishes half an output and removes the input. Only then is the job cancelled.

**Cause.** `Text::heed` in crates/hosts/src/guard/heed.rs takes any later "$0" for a script that submits itself again. Confirmed by the control. Read only: so it does any later "[ ", as in `[ -d res ] || mkdir res` or `if [ -s out ]`, and "kill " or "requeue" anywhere, as in `kill $monitor`, `srun --no-kill x` or `sbatch --no-requeue next`.

**Fix.** `$0` counts only in a command that submits or executes.

**Test.** `tests/bugs/cases/awk-in-a-script-dismisses-the-guard`.
