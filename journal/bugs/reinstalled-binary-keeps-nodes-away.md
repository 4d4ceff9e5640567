# `reinstalled-binary-keeps-nodes-away`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The very same build is installed again while a job runs over ssh. Later two of its three hosts restart. The job should start new daemons there, and go on. It says "waiting for" them for ever, and not why. `join` shows that it asks ssh to run "tessellate (deleted)".

**Cause.** crates/hosts/src/crew.rs:136 calls `env::current_exe()` for each new daemon. Confirmed by the message of `join`.

**Fix.** The path of the executable is noted when the first daemon is started.

**Cost.** None.

**Test.** `tests/bugs/cases/reinstalled-binary-keeps-nodes-away`.
