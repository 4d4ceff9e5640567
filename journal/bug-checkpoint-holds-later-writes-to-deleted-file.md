# A checkpoint held later writes to a deleted file

**Showed.** Writes to a file that had lost its name, made while a checkpoint was being saved, got into it. After a recovery they counted
twice.

**Cause.** `Ledger::known` took such a file for a new one with a reused number, so nothing was copied aside for the save.

**Fix.** A file that a save has open keeps its number, and so is known.

**Test.** `tests/bugs/cases/checkpoint-holds-later-writes-to-deleted-file`.
