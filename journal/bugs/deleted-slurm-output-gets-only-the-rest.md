# `deleted-slurm-output-gets-only-the-rest`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** in a real Slurm, a script has `#SBATCH --output=result`, and the program prints its result. The job is stopped. The half-made file is deleted, and the script is submitted again. Slurm says COMPLETED, and the file has only lines 31 to 60, with no warning. The copy of the first 30 goes with the job. journal/reviews/streams.md suspected it.

**Cause.** The log was known by its inode number only, so a new file of the same name passed for the next submission's own log.

**Fix.** The transcript's mark has a hash of the log's name, and a new file of that name is refilled.

**Cost.** A field in format 4. A log that was renamed has its output again in the new one.

**Test.** `tests/bugs/cases/deleted-slurm-output-gets-only-the-rest`.
