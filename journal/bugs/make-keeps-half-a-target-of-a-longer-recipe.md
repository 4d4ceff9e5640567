# `make-keeps-half-a-target-of-a-longer-recipe`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** Outside a scheduler, a recipe is `timeout 100 RUN >$@` or `cd .; RUN >$@`, or the Makefile has `.SHELLFLAGS = -ec`. A worker is killed and the job halts. make keeps 30 of 60 lines, and the next make gives 0. This is what is left of make-keeps-half-a-target-behind-its-shell, and is no known issue. A native program that alone was killed behind that shell would leave its half too.

**Cause.** crates/overseer/src/parent.rs, `is_plain_recipe`, wants the parent to be a shell with a lone `-c`, and no `;` or `(` anywhere. Read, and the control fits.

**Fix.** The run looks past wrappers and shells for `make`, and judges each shell by the guard's own reading of a text. If none may act on the status, `make`'s child gets a signal. That takes in `RUN | gzip >$@` too.

**Cost.** A recipe such as `RUN; date` no longer takes its next step. One that may act on the status is left alone, and if it then fails, `make` keeps its target, as after any command that fails.

**Test.** `tests/bugs/cases/make-keeps-half-a-target-of-a-longer-recipe`.
