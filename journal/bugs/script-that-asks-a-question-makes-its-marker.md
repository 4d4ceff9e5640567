# `script-that-asks-a-question-makes-its-marker`

**Found by** a model that tried to break these fixes, and the one that wrote them.

**Showed.** A script looks at some status or is no shell's, ignores its run's, and makes a marker. It also looks at a file, or traps a signal. The run stops. The next submission finds the marker, and publishes 30 of 60 lines with 0.

**Cause.** The guard concludes nothing from a rehearsal that needs a guess.

**Open.** Believing every rehearsal was built, and [undone](../operating/rehearsing-a-script.md#a-wrong-guess): it ended scripts before they submitted themselves or saved their jobs. Letting a copy's commands really run, on a private view of the files, has not been tried.

**Test.** `tests/bugs/cases/script-that-asks-a-question-makes-its-marker`.
