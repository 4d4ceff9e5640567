# `own-standby-finishes-an-emptied-output`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** a job `>out` has a standby of the user's own. SIGTERM stops it, and its last line says to run the same command. The standby has at once, and silently, gone on with the stopped job. The same command is refused, but its shell has emptied the output. The standby ends with 0, and discards the checkpoint. All the output from before is zero bytes. So it is after a killed launcher, with SIGNAL=KILL.

**Cause.** `Heads::watch` (crates/origin/src/files/abroad.rs:96) guards outputs only if `world::is_visited()`, that is in a deputy. And `stand_by` (crates/launcher/src/resume.rs:408) takes a launcher that stepped down for one that died. Read, and confirmed by the run.

**Fix.** A standby of the user's own watches the first bytes of the job's outputs, as a node that stands in does, and halts with the checkpoint kept. It still takes over a job that was stopped, since that is what a machine's shutdown does.

**Test.** `tests/bugs/cases/own-standby-finishes-an-emptied-output`.

**Cost.** Such a standby halts if its output is rotated by emptying it.
