# `cut-off-node-revives-a-killed-job`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** One node is cut off from the others for 12 s, though it still sees the job's directory. Meanwhile the user ends the job with `kill -9`. Nearly a minute later that node says "the launcher's machine is lost", puts the job's files back, and runs the program to its end, over whatever the user has done since.

**Cause.** The node missed the orderly end of its lifeline. The nodes that saw it leave no word (crates/node/src/lifeline/far.rs:124), and a deputy asks only the record (crates/launcher/src/deputy.rs:134). Read, and confirmed by the control.

**Fix.** A shell that waits for the launcher's end removes its brief a second later, and no deputy acts without that.

**Cost.** One more process beside each launcher that has a standby. If it is killed too, a node that is cut off just then still takes over.

**Test.** `tests/bugs/cases/cut-off-node-revives-a-killed-job`.
