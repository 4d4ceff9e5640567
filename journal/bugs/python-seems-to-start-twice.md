# Python seemed to start twice

**Showed.** A script checked a directory and listed it. After a sample was added there, the same command gave the old answer. That was so in a virtual environment, and where Python was the program itself.

**Cause.** [A start is known by the look for `pyvenv.cfg`](import-hides-a-scripts-listing.md), and listings count for nothing until Python has come to its library. But its module `site` looks for that file again afterwards.
So the start began anew, and lasted into the script unless chance ended it.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs.

**Test.** `tests/bugs/cases/python-seems-to-start-twice`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
