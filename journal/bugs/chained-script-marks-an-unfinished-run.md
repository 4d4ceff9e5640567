# `chained-script-marks-an-unfinished-run`

**Found by** a model that tested batch scripts and wrote none of the guard.

**Showed.** A script does one sample, marks it, and submits itself for the next. It never looks at a status. Its run is stopped. It makes the marker all the same, and the next submission skips the run, and gives 0 with 30 of 60 lines. Natively the time limit would have ended it before the marker.

**Cause.** `own_steps` in guard/rehearsal/leave.rs grants every step up to `back_at_job`, though a success takes the very same. Read, and confirmed by the control.

**Fix.** `RUN; date >>log; [ -e out ] || qsub $0` takes like steps, and is promised to go on, so the leave stays. But a marker such as `$sample.done` is now known by its end, if no copy of the script tells a failure from a success. One that does may be marking another sample. A name that is all variable is still not known.

**Cost.** A script that ignores the status is ended before it makes any file with that end.

**Test.** `tests/bugs/cases/chained-script-marks-an-unfinished-run`.
