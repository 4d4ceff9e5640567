# `cut-off-node-revives-a-killed-job`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** One node is cut off from the others for 12 s, though it still sees the job's directory. Meanwhile the user ends the job with `kill -9`. Nearly a minute later that node says "the launcher's machine is lost", puts the job's files back, and runs the program to its end, over whatever the user has done since.

**Cause.** The node missed the orderly end of its lifeline. The nodes that saw it leave no word (crates/node/src/lifeline/far.rs:124), and a deputy asks only the record (crates/launcher/src/deputy.rs:134). Read, and confirmed by the control.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/cut-off-node-revives-a-killed-job`.
