# `job-without-a-standby-does-not-say-so`

**Found by** a model that read the standby against its rules, and wrote none of it.

**Showed.** A job whose directory or output no node shared said nothing of that until its launcher's machine was lost.

**Cause.** A deputy was first started then.

**Fix.** The launcher has the nodes try their deputies in turn, until one finds the brief, fits its world and reads the record. If each says that it cannot, the launcher warns. Whether a node can log in to the others over ssh is not tried.

**Cost.** A start waits for one more process on one node, and for a second at most. Nodes that run as a user of their own bring the warning each time, unless `--no-standby` is given.

**Test.** `tests/bugs/cases/job-without-a-standby-does-not-say-so`.
