# `script-writes-what-it-collected-of-a-stopped-run`

**Found by** the model that checked the changed tests, in a row that another case had lost.

**Showed.** A script looks at some status, but not at that of `lines=$(RUN)`. The run stops, and the script writes half of its lines to a file.

**Cause.** The guard watches the run's files, and this output is in the shell's memory.

**Tried first.** Ending the script at its next write to a file was built, and undone: it also ended [a retry that opened its own log](retrys-own-log-kills-its-script-in-silence.md).

**Fix.** The guard [rehearses the script](../operating/rehearsing-a-script.md), and ends it before a step that it would also take after a success.

**Cost.** A script that would end with 0 regardless is ended sooner, so a loop does not go on to its next sample.

**Test.** `tests/bugs/cases/script-writes-what-it-collected-of-a-stopped-run`.
