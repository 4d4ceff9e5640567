# A pipeline hid status 143 and 125 from Slurm

The script's status was that of `gzip`. Now a guard process (`hosts/src/slurm/pipeline.rs`) holds the pipe open, so the shell keeps waiting. If the launcher ends without the
program's own status, the guard pauses the script, lets the readers finish, and has Slurm cancel the job.
See [the journal](../operating/stops-in-scripts-and-pipelines.md).
