# A rerun mistook Python's files

**Showed.** The same command gave the old answer after a sample was added to a directory that a script from elsewhere had listed, and after a compiled module was edited. It was refused after `python3 -c` if any file had appeared.

**Cause.** Python's first listing of a directory was excused if that held any `.py` file, whatever it was for. And Python only asks for the size and time of a source that it has compiled.

**Fix.** [Every name in a listing counts](../failures/same-command.md), whoever listed it and why, but for our own and the job's logs. So do the length and time of a file that was asked about.

**Test.** `tests/bugs/cases/rerun-mistakes-pythons-files`.

**Cost.** Any new file there has the same command refused. `tessellate resume` and a requeue go on.
