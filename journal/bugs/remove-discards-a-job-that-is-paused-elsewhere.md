# `remove-discards-a-job-that-is-paused-elsewhere`

**Found by** a model that read the code while it mended related bugs.

**Showed.** A launcher with a confirmed checkpoint is paused, as a scheduler suspends a job. `remove` on another machine waits 6 s, discards everything and gives 0.

**Cause.** From another machine only the record's silence was asked, and that is the same for a paused launcher as for a dead one.

**Fix.** If the last status is of an active launcher on another host, and the record still names a holder, `remove` and `jobs --remove-older-than` need `--force`.

**Test.** `tests/bugs/cases/remove-discards-a-job-that-is-paused-elsewhere`.

**Cost.** A job whose launcher was killed on another machine, as by SIGKILL at a time limit, needs `--force` too.
