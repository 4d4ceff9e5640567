# `later-step-with-a-time-frees-the-marker`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script that looks at no status has `RUN; touch done`, and a later step has a word that is new each time: `$EPOCHREALTIME`, ksh's `$SECONDS`, or a name from Python's `tempfile`. The marker is made, and the next submission publishes 30 of 60 lines with 0. For the shells it is a REGRESSION.

**Cause.** crates/hosts/src/guard/rehearsal/mod.rs:85: `shared` is only the common tail, so one step that differs by chance makes all before it `own`. Read, and the control fits.

**Fix.** [A rehearsal](../operating/rehearsing-a-script.md#a-wrong-guess) no longer excuses a script whose text looks at no status.

**Cost.** None.

**Test.** `tests/bugs/cases/later-step-with-a-time-frees-the-marker`.
