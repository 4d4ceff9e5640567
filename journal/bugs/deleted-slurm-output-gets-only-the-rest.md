# `deleted-slurm-output-gets-only-the-rest`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, a script has `#SBATCH --output=result`, and the program prints its result. The job is stopped. The half-made file is deleted, and the script is submitted again. Slurm says COMPLETED, and the file has only lines 31 to 60, with no warning. The copy of the first 30 goes with the job. journal/reviews/streams.md suspected it.

**Cause.** crates/streams/src/transcript.rs:62 knows the log by its inode number only. A new file of the same name passes for the next submission's own log. Read, and it fits the run.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/deleted-slurm-output-gets-only-the-rest`.
