# `teed-log-ends-a-script-that-would-retry`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** `until tessellate run ... 2>&1 | tee -a run.log; do tail -n 1 run.log; done`, and the run is stopped. The script gets SIGKILL at its `tail`, so it neither tries again nor requeues. No line says why, in the log or on the script's standard error. A regression: it used to finish.

**Cause.** crates/hosts/src/guard/mod.rs:110 makes an output of each file that a reader writes, and family.rs:59 (logs) knows only standard error itself, which is the pipe. The message is lost since mod.rs:132 has closed that. Only read; the control fits.

**Fix.** If the run's standard error is piped, its readers' files are logs. The guard's later messages go to the script's own log.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/teed-log-ends-a-script-that-would-retry`.
