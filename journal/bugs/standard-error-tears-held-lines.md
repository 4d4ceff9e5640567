# `standard-error-tears-held-lines`

**Found by** a test of files and streams.

**Showed.** One thread writes whole lines, each by one call: results to standard output, and warnings to standard error. Both go down one pipe, as in `tessellate run ... 2>&1 | tee log` or `2>&1 | grep ^result`. There is no fault, and the status is 0. Natively no line is ever torn. Here, at each checkpoint, warnings land in the middle of results: "result read812 maps to contig3warning: read9310 is short", and then "6 at 430210". So results are lost or have other numbers. The same happens in a real Slurm's default log, which has both streams.

**Cause.** streams/src/release.rs:162. Held output is released in pieces of 4,096 bytes, or of a pipe's size, that end at any byte, and at the end of a commit. The program runs on meanwhile, and its standard error is written at once. `make_way` keeps only our own messages out of a line. Read, and confirmed by the control.

**Fix.** Output is released in pieces that end where writes do, and a pipe gets each piece whole or not at all. While a longer write is half released, standard error waits, and our own messages are put off: see [whole writes](../failures/whole-writes.md).

**Cost.** That wait, which lasts as long as the reader takes for one write. The case first wrote to the file in which its own runner keeps a log, and so could never hold. It now has a file of its own.

**Test.** `tests/bugs/cases/standard-error-tears-held-lines`.
