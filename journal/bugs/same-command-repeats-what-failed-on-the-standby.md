# `same-command-repeats-what-failed-on-the-standby`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** the launcher's machine is lost, and a node finishes the job. The program adds a row to a table and exits with 1, as one does that has some bad samples. Nobody has had that status. The same command, which is to take the job back, discards the checkpoint and runs the program again, so its rows are there twice.

**Cause.** `has_ended` (crates/launcher/src/deputy/office.rs:184) wants `exit_status`, and this record has only `failed_with`. So `make_way` (earlier.rs:75) passes over Way::Unheard, and starts afresh. Read, and the control confirms it.

**Fix.** The note that a node leaves at the program's end also shows that it has failed there. The first same command gives that status and keeps the checkpoint. Only the next starts afresh.

**Test.** `tests/bugs/cases/same-command-repeats-what-failed-on-the-standby`.
