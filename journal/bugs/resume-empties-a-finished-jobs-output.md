# `resume >out` emptied a finished job's output

**Showed.** Twice in [the promise check](../proof/promise-check.md). The launcher was lost just after it had recorded the exit. `status` said "halted", and the shell emptied the output for `resume`, which gave 125.

**Cause.** A finished job kept only each output's length and hash. No order of the last steps would do, since the checkpoint must go before the launcher does, and that takes time.

**Fix.** Before the exit is committed, each redirected output is copied into the undo directory, and synced. A later launcher that is given the file empty fills it from a copy with the recorded hash.
The commit protocol is as it was. `status` now looks at the directory's record if the launcher is gone. It does not ask etcd.

**Test.** `tests/bugs/cases/resume-empties-a-finished-jobs-output`.

**Cost.** That output is written once more at the exit: a job that only writes 1.5 GB took 6 to 9 s, where it took 2 to 3 s.
The copy [goes as the launcher's last act](resume-puts-back-an-earlier-jobs-output.md), which leaves `resume-empties-an-output-at-the-last-instant` open.
