# `requeue-is-refused-beside-a-cut-off-launcher`

**Found by** a test of launching, with a real Slurm.

**Showed.** The documented batch script runs with `>out` in a real Slurm. The script's node loses its network, but keeps its files, as where Lustre or NFS has a fabric of its own. Slurm marks it down, and the other node requeues the job. The new script's shell empties `out`, and its run is refused with "another job is running there". So the job is FAILED. The old launcher, which Slurm cannot kill, goes on alone at its old offset. It ends with no complaint and discards the checkpoint. `out` then has zeroes for all that came before. With three nodes the old launcher only waits for the others, and the job is FAILED all the same. Under `--no-requeue` no node takes over while the cut lasts.

**Cause.** The cut-off launcher keeps its lock and rewrites the record, since only Slurm could tell it that its allocation is gone. `JobDir::claim` (crates/launcher/src/job_dir.rs:38) refuses the requeue, though that has the holder's own Slurm id and a higher restart count. Where a directory's lock stays on one machine, `await_vacancy` (crates/launcher/src/record/takeover.rs) sees the record move. Nothing then tells the old launcher that its output was emptied. Read, and borne out by the message.

**Fix.** The record names its launcher's Slurm job, and how often that had been requeued. A later start of the same job passes the directory's lock, and if it sees that launcher still rewrite the record, deposes it
there and then (`record/takeover.rs`). It goes on as after any takeover from a launcher that may live: it waits out the lease, and gives the files new inodes.

**Cost.** One more field in the record. Under `--no-requeue` no node takes over while the cut lasts, since that launcher still writes the record.

**Test.** `tests/bugs/cases/requeue-is-refused-beside-a-cut-off-launcher`.
