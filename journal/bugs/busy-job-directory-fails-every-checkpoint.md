# `busy-job-directory-fails-every-checkpoint`

**Found by** a model that wrote none of the code, testing disks and power cuts.

**Showed.** Sixteen hosts hold 200 MiB. Their job's directory is on a drive of 10 MB/s, so a checkpoint should take under a minute. Their mirrors are quick. Every checkpoint is "given up, since a disk is stuck or far too slow". Nothing is left out, so the next fares the same. The job never has a checkpoint.

**Cause.** After 5 s of saving, all 16 stores in the directory write 8 MiB at once, which takes over 10 s. The mirrors are half of the stores, so the middle one is a mirror, and all 16 are condemned (crates/store/src/trial.rs:116, 130). The save is called off if each of them could be spared by itself (crates/launcher/src/commit/coordinator/fitness.rs:160, 167). `leave_out` then asks whether all can be spared together, and leaves none out (fitness.rs:200). Confirmed: with NODES=4 the samples are fewer, and the same heap is committed to the same drive in 30 s.

**Fix.** A save is called off only if all the condemned stores can be spared together. That alone still took over 120 s, since each trial wrote 128 MiB more to the slow drive. So after such a finding the next trial waits five minutes, and suspects are tried only if they can all be spared. The checkpoint then took 53 s.

**Again.** At `aa9c1a36` the case failed in the gate, which had just begun to start all the longest cases together. Both attempts ended with "it did not answer in time", after 83 and 36 s. In the run before, one had taken 61 s.
Stores had fixed deadlines: see [`checkpoint-fails-behind-a-busy-disk`](checkpoint-fails-behind-a-busy-disk.md).

**Test.** `tests/bugs/cases/busy-job-directory-fails-every-checkpoint`.
