# A stopped run looked like a failed step

Slurm's `--signal` reaches the job's steps, so only the spread run heard it. Its script saw status 143 and no signal. `make` deletes a half-made
target only after a signal.

Now a run that leaves its job unfinished is held at its exit, with its pipes still open. The other runs are stopped, every process of the script gets
SIGTERM, and only then is the run let go. See [the journal](../operating/stops-in-scripts-and-pipelines.md).
