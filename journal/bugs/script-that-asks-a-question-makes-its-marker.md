# `script-that-asks-a-question-makes-its-marker`

**Found by** a model that tried to break these fixes, and the one that wrote them.

**Showed.** A script looks at some status or is no shell's, ignores its run's, and makes a marker. It also looks at a file, or traps a signal. The run stops. The next submission finds the marker, and publishes 30 of 60 lines with 0.

**Cause.** The guard concludes nothing from a rehearsal that needs a guess.

**Fix.** [The burden is turned round](../operating/rehearsing-a-script.md#what-is-not-shown-is-held). A script takes only the steps that some rehearsal shows it to take for the run's sake. Other commands run until they would change a file or call a server.

**Cost.** A script that acts on a result, and not on the status, is ended if it first changes a file and no copy reaches its requeue: `RUN; date >>log; [ -e result ] || my-helper`. The message names `--script-checks-status`.

**Test.** `tests/bugs/cases/script-that-asks-a-question-makes-its-marker`.
