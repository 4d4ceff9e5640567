# `paused-terminal-loses-a-healthy-node`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** The user types Ctrl-S, and Ctrl-Q 15 s later. Meanwhile the program makes a call that earns a warning. Node 0 is taken for lost, "silent for 8s". The program has a `popen`, so the job halts with 125. Without one it would go back to its checkpoint. Natively it finishes. By reading, a full pipe on standard error does the same.

**Cause.** crates/launcher/src/live/mod.rs:308 writes a worker's warning to standard error on the thread that reads the nodes' messages. While that blocks, no node is heard, and crates/net/src/mesh/upkeep.rs:144-153 counts the launcher's own deafness against the node. Read, and the control confirms the trigger.

**Fix.** While one of the launcher's handlers is stuck, neither the mesh nor the supervisor counts silence.

**Cost.** The job still pauses while a warning waits for the terminal, and a real loss is noticed only after that.

**Test.** `tests/bugs/cases/paused-terminal-loses-a-healthy-node`.
