# `zero-pages-keep-a-node-from-being-drained`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** Threads read through a sparse table, of which 4 MiB are written, on three nodes of 128 MiB. The program runs on two as well. `drain` is refused: "the other nodes have too little memory". Any program that reads enough of such a table fills every node so.

**Cause.** crates/launcher/src/epoch/rounds/take.rs:208 counts pages of zeroes, which a node drops only when it is full. Confirmed by the message and the control.

**Fix.** As for [zero-pages-keep-a-job-from-recovering](zero-pages-keep-a-job-from-recovering.md): the room that a checkpoint needs no longer counts pages of zeroes.

**Test.** `tests/bugs/cases/zero-pages-keep-a-node-from-being-drained`.
