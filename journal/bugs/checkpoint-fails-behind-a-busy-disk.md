# `checkpoint-fails-behind-a-busy-disk`

**Found by** the gate, where `busy-job-directory-fails-every-checkpoint` once failed beside the other long cases.

**Showed.** Two stores share a drive of 2 MB/s that others keep busy. The checkpoint fails with "it did not answer in time", though the drive never stands still.

**Cause.** A store had 10 s for a call and 60 s for each step of a transfer, whatever its disk was doing.

**Fix.** A client that has heard nothing for a fifth of its patience asks the store for its *pulse*, which touches no disk: the sectors that the device has written, what the daemon has written itself,
and whether one of its threads waits for a disk. The patience counts from the last progress. A thread that waits for a lock earns nothing, and no wait is over ten times the patience, since others' writes may
go on while ours never ends. Clients in haste, such as a roll call, wait no longer than before. On a file server only the daemon's own writes can be seen.

A sign of life from the daemon would not do: it would also come from one whose disk is stuck, and `checkpoint` would wait for ever.

**Test.** `tests/bugs/cases/checkpoint-fails-behind-a-busy-disk`, and those in `crates/store/src/disk/pulse.rs`.
