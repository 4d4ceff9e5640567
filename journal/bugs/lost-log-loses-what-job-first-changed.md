# lost-log-loses-what-job-first-changed

**Showed.** After a checkpoint the job first changed an older file, and then its directory was lost. The change was made twice, or the job halted, as in trial 46 of the
fault campaign's seed 9041.

**Cause.** The old content and names were in the undo directory alone. No checkpoint can foresee which files the job will touch.

**Fix.** From such a change until the next commit, the log is also kept in the user's state directory, with up to 64 MiB of old data. `resume --keep-new-files` undoes what that says.
Without that option the job halts, and lists each changed file for which there was no room. If the state directory is lost too, see
`lost-log-and-home-lose-what-job-first-changed`.

**Test.** `tests/bugs/cases/lost-log-loses-what-job-first-changed`.

**Cost.** In that time each record is synced twice, and old data is copied to the home directory. A job that changes older files only before its first checkpoint pays
nothing.
