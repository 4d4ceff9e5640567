# `requeue-is-refused-beside-a-cut-off-launcher`

**Found by** a test of launching, with a real Slurm.

**Showed.** The documented batch script runs with `>out` in a real Slurm. The script's node loses its network, but keeps its files, as where Lustre or NFS has a fabric of its own. Slurm marks it down, and the other node requeues the job. The new script's shell empties `out`, and its run is refused with "another job is running there". So the job is FAILED. The old launcher, which Slurm cannot kill, goes on alone at its old offset. It ends with no complaint and discards the checkpoint. `out` then has zeroes for all that came before. With three nodes the old launcher only waits for the others, and the job is FAILED all the same. Under `--no-requeue` no node takes over while the cut lasts.

**Cause.** The cut-off launcher keeps its lock and rewrites the record, since only Slurm could tell it that its allocation is gone. `JobDir::claim` (crates/launcher/src/job_dir.rs:38) refuses the requeue, though that has the holder's own Slurm id and a higher restart count. Where a directory's lock stays on one machine, `await_vacancy` (crates/launcher/src/record/takeover.rs) sees the record move. Nothing then tells the old launcher that its output was emptied. Read, and borne out by the message.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/requeue-is-refused-beside-a-cut-off-launcher`.
