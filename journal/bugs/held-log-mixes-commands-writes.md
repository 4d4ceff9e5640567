# `held-log-mixes-commands-writes`

**Found by** a test of the fix that keeps writes whole.

**Showed.** A program starts four commands, which print batches of whole lines, with one write of 25 KB for each. Standard output is a file that is held. Natively no line is damaged. Here the batches mix in the middle of lines, and about 1,000 results are lost or have other numbers, with no fault and status 0. So it is in a real Slurm's default log, with no option. Release 0.4.0 lost about 200.

**Cause.** Only the program's own writes go straight to the spool. Commands all share one pipe (crates/streams/src/intake.rs:60), in which a write of over 4,096 bytes is parted whenever that is full. Read, and the control confirms it.

**Open.** A pipe of 1 MiB was built, and took the loss from about 1,000 results to 384. To empty it in one step, and not by buffers, took it to 8 to 14. [The other ways](commands-that-fill-their-pipe-mix-in-a-held-file.md) are weighed there.

**Test.** `tests/bugs/cases/held-log-mixes-commands-writes`.
