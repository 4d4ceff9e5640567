# `paused-file-server-loses-a-healthy-node`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** Four threads `read` one descriptor of an input, whose server pauses for 15 s. No checkpoint is under way. Node 0 is taken for lost, "silent for 8s". The program has a `popen`, so the job halts with 125. Without one it would go back to its checkpoint. It should only have waited.

**Cause.** crates/origin/src/lib.rs:171 asks whether a call is quick, on the thread that reads the nodes' messages. That calls `tell` (crates/origin/src/files/read.rs:142), which waits for the kernel's lock of the offset, which the stuck `read` holds. No node is heard meanwhile, and crates/net/src/mesh/upkeep.rs:144-153 blames one. Read, and the control fits.

**Fix.** While one of the launcher's handlers is stuck, neither the mesh nor the supervisor counts silence. No call that uses a file's offset is served on the thread that reads messages.

**Cost.** A small `read` or an `lseek` from another machine goes through the origin's pool of threads, unless the file is on loan. That was not timed.

**Test.** `tests/bugs/cases/paused-file-server-loses-a-healthy-node`.
