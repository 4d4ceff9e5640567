# `fast-output-still-fills-the-disk-and-hangs`

**Found by** a model that tested the last fixes, and wrote none of them.

**Showed.** A program writes 2 GB to a pipe as fast as it can, and the job's directory has 1 GB. The disk fills, no checkpoint fits, and the job neither goes on nor halts. So it is at 50 MB a second with 200 MB. c5c29632 mends only a writer that the checkpoints can keep up with.

**Cause.** streams/src/held.rs asks for a checkpoint at a sixteenth of the room, but lets the program write on meanwhile. Read, and the warnings fit.

**Fix.** [An earlier checkpoint](endless-output-fills-the-disk-and-hangs.md) mended it only where the stores keep up. Now, at a sixth of the free room, the writer waits for that checkpoint, which became possible once [a cut could interrupt its wait](../failures/whole-writes.md). It waits 30 s at most, since none may be possible.

**Cost.** Those 30 s, once between two commits, for a job whose held output has reached that sixth. If no checkpoint comes, the disk can still fill, and the job then waits for room.

**Test.** `tests/bugs/cases/fast-output-still-fills-the-disk-and-hangs`.
