# `marker-after-an-ignored-stop-skips-the-run`

**Found by** the model that wrote the guard's watch over a script's steps.

**Showed.** A script looks at some status, but not at its run's, and then makes a marker by which it skips that step. The run stops, and the job fails. The next submission finds the marker, and publishes half of the output with status 0.

**Cause.** The guard [cannot tell](../operating/overseeing-a-script.md#judging-steps-and-not-text) that step from one of a script that has seen the status.

**Fix.** Once a script has shown that it went past its run, by ending with 0 or by reaching for the output, the guard removes the empty files that it has made since. That takes the `>` file of the step that it ends, too. A script that has requeued its job keeps them.

**Test.** `tests/bugs/cases/marker-after-an-ignored-stop-skips-the-run`.
