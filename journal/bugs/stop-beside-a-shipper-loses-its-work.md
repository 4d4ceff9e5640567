# `stop-beside-a-shipper-loses-its-work`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** A shipper is removing results that the job had closed before its last checkpoint. The job gets SIGTERM. It takes no checkpoint, since 'the signal may have had an output deleted'. Under load, four of five stops lost all their work so or to a failed save, and 2,496 results were shipped for 787.

**Cause.** A stop took no checkpoint if any of the job's names had gone, and its directory had changed since the signal.

**Fix.** The stop's checkpoint keeps the last one's copy of a closed file that has gone (`tracker/losses.rs`). One that has no copy is done without, if the checkpoint before had already found files taken from that directory.

**Cost.** What was shipped since the checkpoint before, and was in it, comes back at `resume`, as it did. A stop still loses its work if the shipper has only begun since that checkpoint.

**Test.** `tests/bugs/cases/stop-beside-a-shipper-loses-its-work`.
