# An import hid a script's own listing

**Showed.** A Python script checked a directory, listed it, and then imported a module. The same command gave the old answer after a sample was added there.

**Cause.** The import began in the script's directory, and a step to any directory that had been searched before passed for the rest of a search.
And each new thread or fork passed for a Python that was starting, whose listings are all for modules.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/import-hides-a-scripts-listing`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
