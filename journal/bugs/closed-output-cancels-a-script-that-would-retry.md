# `closed-output-cancels-a-script-that-would-retry`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A regression; 10ef0cda holds. The script is `said=$(tessellate run ...) || retry`, and its program closes standard output. The run stops. The job is cancelled before the retry, though there is no pipeline.

**Cause.** `has_closed_output` in crates/hosts/src/guard/mod.rs counts any closed pipe as a pipeline's, also one that an ancestor collects. Confirmed by the control.

**Fix.** The guard judges the pipeline when the pipe is closed, while it can still see who reads it.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/closed-output-cancels-a-script-that-would-retry`.
