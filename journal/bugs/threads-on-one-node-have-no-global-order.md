# `threads-on-one-node-have-no-global-order`

**Showed.** the store-buffering litmus test, on two nodes with default options. Each of two threads stores to one word and loads the other's. In one global order at least one load sees the store. Here both see zero, since the threads share a node. The native run does the same, so no program that is right on one x86 machine is harmed. docs/promises.md says so: this is where the documents promise less than the requirements, by design, and not a slip in the code.

**Cause.** threads of one node run on its cores and see their store buffers. The only fix is to make `--consistency sequential` the default, which confines each node to one core. That would defeat the main job, so this case stays open.

**Seen.** 3 of 3 at 13fc655. Control: with OPTIONS="--consistency sequential" in the environment it holds.

**No fix is known.** Threads on one node see each other's stores in x86's order, not in one global order: a load may pass the thread's own earlier store. They share real cores, as they do natively, so no program that is right on one x86 machine can tell. `--consistency sequential` gives the global order, at one core for each node.

**Test.** `tests/bugs/cases/threads-on-one-node-have-no-global-order`.
