# `fast-output-still-fills-the-disk-and-hangs`

**Found by** a model that tested the last fixes, and wrote none of them.

**Showed.** A program writes 2 GB to a pipe as fast as it can, and the job's directory has 1 GB. The disk fills, no checkpoint fits, and the job neither goes on nor halts. So it is at 50 MB a second with 200 MB. c5c29632 mends only a writer that the checkpoints can keep up with.

**Cause.** streams/src/held.rs asks for a checkpoint at a sixteenth of the room, but lets the program write on meanwhile. Read, and the warnings fit.

**Open.** [An earlier checkpoint](endless-output-fills-the-disk-and-hangs.md) was built, and mends it only where the stores keep up. To hold the writer back was not built: it must not be done while no checkpoint can be taken, or a job whose output fits would wait for good.

**Test.** `tests/bugs/cases/fast-output-still-fills-the-disk-and-hangs`.
