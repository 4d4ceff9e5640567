# A rerun mistook Python's files

**Showed.** The same command gave the old answer after a sample was added to a directory that a script from elsewhere had listed, and after a compiled module was edited. It was refused after `python3 -c` if any file had appeared.

**Cause.** Python's first listing of a directory was excused if that held any `.py` file, whatever it was for. And Python only asks for the size and time of a source that it has compiled.

**Fix.** A listing is [known by the calls around it](bug-pythons-second-listing-stops-rerun.md). To read a compiled module counts as reading its source.

**Test.** `tests/bugs/cases/rerun-mistakes-pythons-files`.
