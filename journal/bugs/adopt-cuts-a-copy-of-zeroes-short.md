# `adopt-cuts-a-copy-of-zeroes-short`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A program is being adopted while one `copy_file_range` appends a file to itself. The file ends in a zero. `adopt` refuses, and the call returns a short count.

**Cause.** crates/adopt/src/transfers/own_copy.rs cannot tell those zeroes from a gap after the file's old end.

**Open.** No fix is possible. Linux ends the copy where the file ended as the call began, and keeps that length nowhere. Take a file of N bytes that ends in a zero, and the same without that byte, and copy each to offset N. After the first part their files, offsets and registers are the same, but the counts that are due differ. Nor can the stop wait for the call's end: `/proc` does not show the call of a thread that is running. Linux gives the same short count after `SIGSTOP` and `SIGCONT`.

**Natively.** [`natively-a-stop-cuts-a-copy-short`](natively-a-stop-cuts-a-copy-short.md) shows the same with Linux alone.

**Test.** `tests/bugs/cases/adopt-cuts-a-copy-of-zeroes-short`.
