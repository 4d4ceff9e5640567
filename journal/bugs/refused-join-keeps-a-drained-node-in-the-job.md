# `refused-join-keeps-a-drained-node-in-the-job`

**Found by** a test of the operator's tools.

**Showed.** A job has three standing nodes, named by address. The operator gives `join` the third one again, by its host name, and is told with status 125 that it "could not be used". Later `drain` of that node says "is drained", with status 0. But the node is still in the job, under the name that was refused: it runs a third of the threads and holds copies. When it is switched off, the job goes back to its checkpoint.

**Cause.** `join` made the name a candidate, and nothing undid that when it could not be used. A roll call lists a store under one name, so the second took over once the first was drained.

**Fix.** `join` refuses a store that a member has, before it changes anything. A second name that gets in otherwise, as a spare's, is dropped by the first roll call that finds both, and the member's name is the one
that stays. A newcomer that could not be used is turned away again, and takes the place that it had added with it.

**Cost.** `join` lists the members' stores first, and waits 2 s for a silent one.

**Test.** `tests/bugs/cases/refused-join-keeps-a-drained-node-in-the-job`.
