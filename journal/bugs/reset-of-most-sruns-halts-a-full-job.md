# reset-of-most-sruns-halts-a-full-job

- **Showed:** two of three `srun` lost their connections, and the job halted with "too little memory is left".
- **Cause, fix and cost:** those of [a reset of them all](reset-on-first-node-halts-slurm-job.md). Dead daemons are also replaced when the checkpoint does not fit on the nodes that are left.
- **Test:** the case of this name.
