# An input that the job made unreadable stopped every resume

**Showed.** The program took away its own right to read an input. The checkpoint was confirmed, and then refused with "cannot be read".

**Cause.** The check had to open the file, to compare a hash that an earlier checkpoint had taken.

**Fix.** If the job has touched the name and may not read the file, its size and time are compared instead.

**Test.** `tests/bugs/cases/input-made-unreadable-stops-resume`.
