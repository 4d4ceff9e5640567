# Python's search for modules would have stopped the same command

**Showed.** Once every listing counted, any new file beside a Python script refused the same command.

**Cause.** Python lists that directory at its start.

**Fix.** A Python process's first listing of a directory with modules in it does not count, unless the command names it.

**Test.** `tests/bugs/cases/pythons-own-listing-stops-rerun`.
