# `moved-jobs-launcher-makes-one-late-call`

**Showed.** a job is below a project's directory, and its launcher is paused as it begins a call. The job's directory is moved away, and a copy is resumed under the old name, and ends. The launcher wakes and makes that one call. Control: with nothing moved (CONTROL=1) the call fails.

**Cause.** there the fence leads through a descriptor of the directory, so the successor removes only a copy of the gate (`rollback/src/log/fence.rs`).

**Tried.** a way through the name, as before 8856a7e. It stops this call, but lets a colleague send every call astray (`planted-undo-directory-is-used`). Also a successor that finds the moved directory in /proc/PID/fd of the old launcher, and removes its link there. With that this case held. It was given up, since it works only on the same machine, and cannot tell a moved directory from the original of a copy, whose running job would then have its calls fail.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/moved-jobs-launcher-makes-one-late-call`.
