# job-outgrows-the-daemons-that-are-left

- **Showed:** in a review. Two of three daemons ended while the heap was small. The job went on with one node, and later halted with "out of memory", though every machine was well.
- **Cause:** dead daemons were [replaced](reset-on-first-node-halts-slurm-job.md) only if the checkpoint did not fit.
- **Fix:** the launcher treats a worker's "out of memory" like a checkpoint that does not fit. If it can bring back any node, the job goes back to its checkpoint.
- **Cost:** a job that is too large even for all its nodes halts one recovery later, if it had lost some.
- **Test:** the case of this name.
