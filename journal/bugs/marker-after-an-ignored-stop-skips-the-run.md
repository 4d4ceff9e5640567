# `marker-after-an-ignored-stop-skips-the-run`

**Found by** the model that wrote the guard's watch over a script's steps.

**Showed.** A script looks at some status, but not at its run's, and then makes a marker by which it skips that step. The run stops, and the job fails. The next submission finds the marker, and publishes half of the output with status 0.

**Cause.** The guard [cannot tell](../operating/overseeing-a-script.md#judging-steps-and-not-text) that step from one of a script that has seen the status.

**Tried first.** To remove the empty files that such a script has made was built, and taken out: it [took a finished sample's marker](guard-removes-a-finished-samples-marker.md).

**Fix.** The guard [rehearses the script](../operating/rehearsing-a-script.md), and ends it before a step that it would also take after a success.

**Cost.** A script that would end with 0 regardless is ended sooner, so a loop does not go on to its next sample.

**Test.** `tests/bugs/cases/marker-after-an-ignored-stop-skips-the-run`.
