# `same-command-empties-a-finished-standbys-other-output`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** the job writes its result to `3>result`. The launcher's machine is lost, and a node finishes the job. The user gives the same command to take it back, and its shell empties both outputs. Standard output is put back. The result is not: the status is 125, and no checkpoint is left. The whole job must run again. If the node has not yet finished, both come back.

**Cause.** only files with `state.given` are copied at the end (crates/rollback/src/tracker/syncing.rs:137), and a deputy is started with standard output alone (crates/launcher/src/deputy/mod.rs, `command`). Only read.

**Fix.** A node that stands in keeps a copy of each file that the lost launcher was given to write.

**Test.** `tests/bugs/cases/same-command-empties-a-finished-standbys-other-output`.
