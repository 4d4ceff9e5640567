# `moved-jobs-launcher-makes-one-late-call`

**Showed.** a job is below a project's directory, and its launcher is paused as it begins a call. The job's directory is moved away, and a copy is resumed under the old name, and ends. The launcher wakes and makes that one call. Control: with nothing moved (CONTROL=1) the call fails.

**Cause.** there the fence leads through a descriptor of the directory, so the successor removes only a copy of the gate (`rollback/src/log/fence.rs`).

**Tried.** a way through the name, as before 8856a7e. It stops this call, but lets a colleague send every call astray (`planted-undo-directory-is-used`). Also a successor that finds the moved directory in /proc/PID/fd of the old launcher, and removes its link there. With that this case held. It was given up, since it works only on the same machine, and cannot tell a moved directory from the original of a copy, whose running job would then have its calls fail.

**Fix.** `resume --trust-copy` of a copy first looks in `/proc` for a launcher that holds its sign of life in another undo directory of the same job (`rollback/src/restore/rivals.rs`). The state directory tells the two cases apart. If the job last ran under this very name, that launcher's directory has been displaced and it could only halt, so it is killed. Otherwise it is the original's, and the command is refused. Of a launcher on another machine there is still only the word that `--trust-copy` gives.

**Test.** `tests/bugs/cases/moved-jobs-launcher-makes-one-late-call`.

**Cost.** A copy cannot be resumed while the original's launcher lives on the same machine.
