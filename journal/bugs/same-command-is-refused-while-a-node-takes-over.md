# `same-command-is-refused-while-a-node-takes-over`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The launching machine restarts in half a minute, and the same command is given again, as by a boot script. A node is just then taking the job over. The command should get the job. It exits with 125: "another job is running with that record". The steps after it never run, while the node goes on unseen. The window is 6 s.

**Cause.** crates/launcher/src/earlier.rs:50 asks a deputy to make way only once, before the 6 s for which line 52 watches the record. A deputy that claims it meanwhile is taken for another launcher of the user's. crates/launcher/src/resume.rs:113 is alike. Read, and confirmed by the timing.

**Fix.** A deputy marks itself as one before it claims, and the user's command asks any such holder for the job.

**Cost.** None.

**Test.** `tests/bugs/cases/same-command-is-refused-while-a-node-takes-over`.
