# `standby-writes-into-a-strangers-directory`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** The user has a private directory in the launching machine's sticky scratch space, like /tmp/$USER. On the nodes, another user has made one of that name, open to all. The launching machine loses power, and a node takes over. The program writes its result in the stranger's directory, and the stranger reads it. Nothing warns.

**Cause.** crates/launcher/src/deputy.rs:160 checks only the working directory and the output. The restore's check of owners (crates/rollback/src/restore/directories.rs:178) covers only directories that the job has already written in. Confirmed: if the program wrote there before its checkpoint, the takeover halts.

**Fix.** See `standby-answers-without-the-launchers-inputs`. No path on a node's own disk is written, whoever owns it.

**Cost.** As there.

**Test.** `tests/bugs/cases/standby-writes-into-a-strangers-directory`.
