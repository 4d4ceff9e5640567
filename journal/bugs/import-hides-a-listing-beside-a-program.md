# An import hid a listing beside a program

**Showed.** A Python script listed a directory that held a program, and then imported a module. The same command missed a new sample there.

**Cause.** Python's search for modules was excused, and makes the very same calls.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/import-hides-a-listing-beside-a-program`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
