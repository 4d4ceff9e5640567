# `make-keeps-half-a-target-behind-its-shell`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** Outside a scheduler, a recipe is `RUN >$@`. A worker is killed and the job halts. make keeps 30 of 60 lines, and the next make gives 0 with "up to date". So it is with `cd x && RUN` and `timeout 100 RUN`, and after SIGTERM to the launcher. This is what is left of make-keeps-half-a-target-outside-a-scheduler. A native program that alone was killed behind that shell would leave its half too.

**Cause.** crates/overseer/src/parent.rs, `die_if_due`, looks only at the parent, which here is make's `sh -c`. Read, and the control fits.

**Fix.** The recipe's shell gets SIGTERM if its line has only `&&` and redirections, since it would fail anyway. Behind `timeout` or any other line the half stays, as it does natively.

**Cost.** None.

**Test.** `tests/bugs/cases/make-keeps-half-a-target-behind-its-shell`.
