# `stop-saves-a-program-that-saw-its-target-gone`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** At a stop `make` deletes its target. The program runs on for a moment, and finds that name gone. The stop's checkpoint saves that memory, with the file as if it were still there. Here the program loses a sum, and the retry gives 0. A real SQLite under `make`, with SIGTERM to the group, did so in 7 of 30 stops: in 6 the retry failed with "attempt to write a readonly database" or "disk I/O error", and in 1 it gave 0 with 55 of 60 rows. The case deletes the target itself just before the signal, so that it need not race.

**Cause.** rollback/src/tracker/losses.rs `deleted_outputs` (8704bd7c) revives the name whatever the program has seen. Only `remade_targets` is heeded. Only read.

**Fix.** An output that the program has found gone is not saved as if it were there: by a look for its name, by a count of no links, or, for one that the command names, by a listing. It counts as lost, so the stop takes no checkpoint.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/stop-saves-a-program-that-saw-its-target-gone`.

Its first form gave no verdict if the program took 0.7 s to find the name gone. Such a trial is now judged too, and another follows, since one must still be that quick. The program also reads the file before it says that it is waiting, where the case had slept. It shows the bug in 0.2.0.
