# `documented-scripts-wait-for-the-whole-output`

**Found by** the model that wrote the guard's rehearsal. It is a table, and has shown no new bug.

**Showed.** [A script that followed our advice](advised-script-completes-after-a-stop.md) once ended with half of its output. So each script of the documents and examples is now stopped, refused and finished under a real Slurm.

**Cause.** No test took its scripts from the documents.

**Fix.** See [the design](../operating/overseeing-a-script.md).

**Test.** `tests/bugs/cases/documented-scripts-wait-for-the-whole-output`.
