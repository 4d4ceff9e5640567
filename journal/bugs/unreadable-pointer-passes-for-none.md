# `unreadable-pointer-passes-for-none`

**Found by** a model that read the code for errors that pass for absence.

**Showed.** If `record-location` could not be read, `remove` cleared the directory of a job that etcd still had as unfinished, and `resume` said that the record might be lost.

**Cause.** `record::pointer` gave `None` for any error.

**Fix.** Only a missing file is no pointer. Any other error fails the command, and names the file.

**Cost.** None.

**Test.** `tests/bugs/cases/unreadable-pointer-passes-for-none`.
