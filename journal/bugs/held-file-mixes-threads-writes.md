# `held-file-mixes-threads-writes`

**Found by** a test of files and streams.

**Showed.** Eight threads each write batches of whole lines to standard output, one call for each, with no lock of their own. Standard output is a regular FILE: Slurm's default log. There is no fault, every option is the default, and the status is 0. Natively no line is damaged. Here the batches are mixed in the middle of lines, so that a hundred or more results are lost or have other numbers. So it is with `script >>FILE` if that began empty, with `timeout 9h tessellate run ... >>FILE`, with `--stdout-is-log >FILE`, and by reading with `>>` on a file server and on a terminal.

**Cause.** Such a file's output is held, and the program is given a pipe in its place (streams/src/held.rs:157). origin/src/files/write.rs:42 keeps a long write in one piece only for `Kind::Regular`, so a write of over 4,096 bytes now mixes with others as in any pipe. Read, and confirmed by the control.

**Fix.** The program's writes no longer pass through that pipe. Each goes into the spool in one step, its end is noted, and the file gets it in one call: see [whole writes](../failures/whole-writes.md).

**Cost.** The launcher gathers a write of over 1 MiB [on disk](large-write-to-a-pipe-fills-the-launcher.md), one at a time. Checkpoints have a list of borders, of at most 0.4% of the held bytes. `cli/whole_writes.rs` compares jobs with native runs.

**Test.** `tests/bugs/cases/held-file-mixes-threads-writes`.
