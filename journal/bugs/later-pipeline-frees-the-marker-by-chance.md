# `later-pipeline-frees-the-marker-by-chance`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A script that looks at no status has `RUN >draft; touch done`, and later any pipeline. Now and then the marker is made after a stop, and the next submission publishes 30 of 60 lines with 0. 9886dfa4 always ended it first.

**Cause.** crates/hosts/src/guard/rehearsal/stage.rs, `follow`, notes the steps of a copy's children as they happen to come, so two copies have a pipeline's commands in different orders. mod.rs:85, `shared`, stops there, and all before it is `own`. Read, and the control fits.

**Fix.** [A rehearsal](../operating/rehearsing-a-script.md#a-wrong-guess) no longer excuses a script whose text looks at no status.

**Cost.** None.

**Test.** `tests/bugs/cases/later-pipeline-frees-the-marker-by-chance`.
