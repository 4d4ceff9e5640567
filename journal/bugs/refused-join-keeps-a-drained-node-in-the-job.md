# `refused-join-keeps-a-drained-node-in-the-job`

**Found by** a test of the operator's tools.

**Showed.** A job has three standing nodes, named by address. The operator gives `join` the third one again, by its host name, and is told with status 125 that it "could not be used". Later `drain` of that node says "is drained", with status 0. But the node is still in the job, under the name that was refused: it runs a third of the threads and holds copies. When it is switched off, the job goes back to its checkpoint.

**Cause.** crates/launcher/src/pool/choice.rs:134 (`join`) makes the name a candidate and raises `wanted`, and nothing undoes that when crates/launcher/src/epoch/rounds/mod.rs:161 answers that it could not be used. The roll call lists a store under one name only (commit/roll_call.rs:159), so the second name takes over once the first is drained, and `verdict_on` says "is drained" without looking whether that store is still a member's. Read, and confirmed by `status`.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/refused-join-keeps-a-drained-node-in-the-job`.
