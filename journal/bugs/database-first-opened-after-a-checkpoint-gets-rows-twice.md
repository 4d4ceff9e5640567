# `database-first-opened-after-a-checkpoint-gets-rows-twice`

**Found by** a model that read the code.

**Showed.** After its checkpoint the job first opens an SQLite database in WAL mode, inserts a row and closes it. A reader closes it last, and so merges the log. A worker is killed. The row is there twice, and the status is 0.

**Cause.** The job had only locked the database itself, so the undo log knew nothing of it.

**Fix.** The log has the length and time of each file that the job locks. If one has changed, and the job has written a file whose name extends its name, the job halts.

**Test.** `tests/bugs/cases/database-first-opened-after-a-checkpoint-gets-rows-twice`.

**Cost.** That halt. `resume --keep-new-files` goes on.
