# A preamble hid a gap in Slurm's log

**Showed.** A full disk cut off the refilling of the log. At the next try the batch script wrote more than was lacking, and the job ended with status 0 and a part of its output.

**Cause.** While the mark was not settled, a log that was long enough passed for whole.

**Fix.** It must also have the output's first and last bytes in their places.

**Test.** `tests/bugs/cases/preamble-hides-a-gap-in-slurms-log`.

**Cost.** Such a log is not refilled, since others' bytes may only have shifted the output. The same command is refused, and `tessellate resume` goes on.
