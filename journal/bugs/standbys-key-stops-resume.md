# `standbys-key-stops-resume`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The standing nodes have the key at one path, and the user has a copy at another, on the launching machine. That machine restarts, and a node takes over. The user gives `tessellate resume DIR` there. It ends the node's launcher, and then exits with 125: "cannot read the key", naming the node's path, which the user never gave. The job that was running is halted.

**Cause.** crates/launcher/src/deputy.rs:234 gives the deputy its daemon's key as --key, and crates/launcher/src/resume.rs:154 records that as the job's for good. Read, and confirmed by the message.

**Fix.** A deputy uses its daemon's key, and does not record it.

**Cost.** None.

**Test.** `tests/bugs/cases/standbys-key-stops-resume`.
