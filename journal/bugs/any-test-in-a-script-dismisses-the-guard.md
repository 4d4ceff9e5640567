# `any-test-in-a-script-dismisses-the-guard`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression of 2c8ba6da, which brings back a bug of 0.2.0. A script without `set -e` has a run, and then `[ -d all ] || mkdir all`. The run stops. The script goes on: it publishes half an output and removes the input. Only then is the job cancelled.

**Cause.** `Text::heed` in crates/hosts/src/guard/heed.rs takes any later "[ " for a look at the run's result. Confirmed by the control.

**Fix.** A test counts only in a script that could go on with the job: one that submits, loops or has another run. Such a script, or one with `kill` or `requeue` in any command, still takes its next steps, and its job is then failed.

**Test.** `tests/bugs/cases/any-test-in-a-script-dismisses-the-guard`.
