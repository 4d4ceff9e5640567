# `marker-after-an-ignored-stop-skips-the-run`

**Found by** the model that wrote the guard's watch over a script's steps.

**Showed.** A script looks at some status, but not at its run's, and then makes a marker by which it skips that step. The run stops, and the job fails. The next submission finds the marker, and publishes half of the output with status 0.

**Cause.** The guard [cannot tell](../operating/overseeing-a-script.md#judging-steps-and-not-text) that step from one of a script that has seen the status.

**Open.** To remove the empty files that such a script has made was built, and taken out: it [took a finished sample's marker](guard-removes-a-finished-samples-marker.md).

**Test.** `tests/bugs/cases/marker-after-an-ignored-stop-skips-the-run`.
