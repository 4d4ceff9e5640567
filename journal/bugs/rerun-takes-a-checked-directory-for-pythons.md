# A rerun took a directory that a script had checked for one of Python's

**Showed.** A script resolved a directory's name, checked it twice and listed it. The same command gave the old answer after a sample was added there.

**Cause.** Any first listing after three such questions passed for a search for modules.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/rerun-takes-a-checked-directory-for-pythons`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
