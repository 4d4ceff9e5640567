# A restaged input stranded a checkpoint

**Showed.** An input of over 256 MiB was copied or touched, and nothing would go on with the job.

**Cause.** Only its size and time were kept.

**Fix.** [Every input is hashed](../failures/same-command.md), in the background, and a checkpoint waits for that.

**Test.** `tests/bugs/cases/restaged-input-strands-checkpoint`.

**Cost.** A job reads all of each input once more, and so does each launcher that goes on with it.
