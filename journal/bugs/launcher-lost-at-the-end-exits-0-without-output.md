# A launcher repeated status 0 when the output had gone

**Showed.** The launcher was killed after the program's end. Its caller deleted or emptied the output and gave the command again, which exited 0.

**Cause.** A committed exit and a finished record knew of no file.

**Fix.** Both now list the written files, each with its length and a hash of its two ends. A later launcher halts if one is gone, shorter or
different. One that has only grown passes, since others append to logs. The record lists as many as fit in 256 KiB, the inherited and the largest
first. A standby that was waiting when the job ended does not look.

**Test.** `tests/bugs/cases/launcher-lost-at-the-end-exits-0-without-output`.

**Cost.** The record and the manifest have a new field. `resume` of a finished job whose output has been moved gives 125, where it gave the job's
status. The checkpoint is gone by then, so a halt is all that is left.
