# `rerun-ignores-a-time-that-it-asked-for`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** The program reads its input and an index, compares their times, and finds the index too old. Its user stops it, runs `touch` on the index, and gives the same command. That gives status 0 and the old answer, with no warning. Natively it gives the new one.

**Cause.** crates/identity/src/file.rs:221-222 judges a file that was read by its bytes alone, whatever else the program asked about it. Read, and the outcome fits.

**Fix.** A new time alone must be accepted, since inputs are staged again. So only the order of times is compared, among files of one stem in one directory whose status the job asked for by name or after it had begun to read. A program that prints a time, or compares those of unrelated inputs, still keeps what it first saw.

**Cost.** `touch` of one such file has the same command refused.

**Test.** `tests/bugs/cases/rerun-ignores-a-time-that-it-asked-for`.
