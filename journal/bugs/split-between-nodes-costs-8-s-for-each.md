# `split-between-nodes-costs-8-s-for-each`

**Found by** a model that wrote none of the code, testing network cuts.

**Showed.** Four of ten nodes cannot reach the other six. The launcher reaches all. Threads should run again within 20 s. They stand for 8 s or more for each node that is cut off: 16 s for two. With four they stood for 50 s, and the job then halted.

**Cause.** An attempt ends at its first complaint, which takes 8 s. So it teaches one quarrel and leaves out one node (crates/launcher/src/driver.rs:257, crates/launcher/src/pool/choice.rs:148). Read, and it agrees with the times.

**Fix.** See `split-between-nodes-halts-the-job`. Threads now run again after 10 s.

**Cost.** None.

**Test.** `tests/bugs/cases/split-between-nodes-costs-8-s-for-each`.
