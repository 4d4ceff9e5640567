# A checkpoint held later writes to a deleted file

**Showed.** Writes to a file that had lost its name, made while a checkpoint was being saved, got into it. After a recovery they counted
twice.

**Cause.** `Ledger::known` took such a file for a new one with a reused number, so nothing was copied aside for the save.

**Fix.** A file that a save has open keeps its number, and so is known.

**Test.** `tests/bugs/cases/checkpoint-holds-later-writes-to-deleted-file`.

The case once gave no verdict. It was a race: 500 timed rounds had to overlap the save, and to run twice within a minute, each with several syncs. On a busy disk that took 57 s.
Now the save is held at its first file until all rounds have run.
