# `make-kills-a-wrapper-that-would-retry`

**Found by** a model that tried to break the guard's new rule, and wrote none of it.

**Showed.** REGRESSION. A recipe is `python3 retry.py RUN`, and that gives its arguments again until they succeed. A worker is killed, the job halts, and the wrapper gets SIGKILL, so make fails. With the build before these fixes it tries again, and make finishes.

**Cause.** guard/recipe.rs:43, `is_wrapper`, takes any program whose words end with the run's for one that only passes the status on. Read, and the control fits.

**Fix.** A program is taken to pass the status on only if no word before the run's is a file.

**Cost.** A compiled wrapper that tries again is still ended. `--script-checks-status` spares it.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/make-kills-a-wrapper-that-would-retry`.
