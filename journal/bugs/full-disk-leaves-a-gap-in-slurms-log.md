# A full disk left a gap in Slurm's log

**Showed.** A job ended with status 0 and a part of its output, after a full disk had cut off the refilling of its log, or had kept the copy's mark from being written.

**Cause.** The mark was written after the log, and an error was ignored. A refilling that had got past the old mark looked complete.

**Fix.** A first mark is written before the log is, and says where the bytes are to land. Output waits if it cannot be written. A log that has their start but is too short is not taken for whole.

**Test.** `tests/bugs/cases/full-disk-leaves-a-gap-in-slurms-log`.

**Cost.** One more sync for each log. After a refilling was cut off, the same command is refused unless Slurm empties the log again. `tessellate resume` goes on.
