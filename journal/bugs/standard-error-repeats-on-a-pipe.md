# `standard-error-repeats-on-a-pipe`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** The program writes a count to standard error, which is a pipe. A worker is killed, and the reader gets that line twice.

**Cause.** Standard error is written at once, and a pipe's reader cannot be made to forget.

**Fix.** A line that the pipe has had from an undone attempt stands for the next one like it: see [the rule](../failures/standard-error.md). This was first thought not worth having, since it cannot take back a line that comes out differently.

**Cost.** Such a line is there in both forms. A terminal shows no progress while work is done again.

**Test.** `tests/bugs/cases/standard-error-repeats-on-a-pipe`.
