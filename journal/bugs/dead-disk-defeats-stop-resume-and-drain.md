# A dead disk defeated a stop, `resume` and `drain`

**Showed.** The stop saved nothing, `drain` failed, and `resume` was refused until the host was struck from the file.

**Cause.** The first two need a checkpoint. And a daemon that could not open its store refused to start.

**Fix.** Checkpoints leave the store out. A daemon that was started through Slurm or ssh goes on without its store and says why. Only a new job is refused for that.
