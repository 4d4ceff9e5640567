# `slow-disk-fails-every-load`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Two nodes of four cores hold 48 MiB. One is lost. The other's drive reads a steady 1.5 MB/s, so the load should take 35 s. The job halts instead: "there is no sound copy ... it did not answer in time". `resume` fails too (RESUME=1). It goes on only once the drive is quicker. Five such nodes with one drive of 5 MB/s took 105 s for a load of 36 s, and dropped a sound node. At 3 MB/s they had not recovered in 150 s. The speed that is needed grows with the cores. By the same sum, nodes of 64 cores need 47 MB/s. If the only copy is in a shared job directory, as after a requeue, that one server needs 0.42 MB/s for each core of the job: 430 MB/s for 1,024 cores.

**Cause.** Each node runs two loaders for each core, and up to 96 more read a part that is shared out (crates/checkpoint/src/load.rs:11, 13). Each asks for 2 MiB. They queue at one disk, and each read is given 10 s, queueing included (crates/store/src/client/reader.rs:151, 157; client/mod.rs:28). The first that is late fails the load if there is no other copy (reader.rs:117). So the job's own queue makes a busy disk look hung. The node that was reading is blamed (crates/launcher/src/epoch/start/mod.rs:163). The launcher's reads wait in the same queue, and halt at once: see failure-while-files-are-restored-halts-the-job. Confirmed: with one core a node (CORES=1) the same drive loads the same checkpoint.

**Fix.** A reader asks each store for 4 MiB at once, and for more only while answers take under 2 s (`store/src/client/peer.rs`). A store that was silent is asked again after the others, and then has 70 s if its daemon greets us.

**Test.** `tests/bugs/cases/slow-disk-fails-every-load`.

**Cost.** If the only copy really hangs, the load fails after 80 s and not 10.
