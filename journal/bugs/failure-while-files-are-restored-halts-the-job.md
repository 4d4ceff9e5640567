# `failure-while-files-are-restored-halts-the-job`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** A program on four nodes has a temporary file of 120 MiB. Node 0 is lost. While the file is being restored, the daemon of node 2 restarts, with its disk intact. It is back in 3 s. The job does not wait or start over. It halts with 125: "there is no sound copy of the files of checkpoint 1". That is false, and `resume` goes on. An unattended job stands until somebody comes. FAULT=stall has the drive pause for 13 s instead, with the same end. One fault is enough: a `drain`, during whose restore the network was away for 25 s, halted in the same way (seen once, in network namespaces). Every job has files to restore, such as our own memfd, so a job with no files of its own has the same window, only shorter.

**Cause.** crates/launcher/src/epoch/start/mod.rs:126 makes every error of `Origin::restore` an `Unrestorable`, also a store's silence or refusal. crates/launcher/src/driver.rs:242 tries again only after a `Mishap`. The same error from a worker is one (start/mod.rs:163). Confirmed by the message.

**Fix.** If the files cannot be read because a member's store did not answer, that is a mishap of its node, and the next opening decides whether to wait. Copies that are damaged or missing still halt the job.

**Test.** `tests/bugs/cases/failure-while-files-are-restored-halts-the-job`.
