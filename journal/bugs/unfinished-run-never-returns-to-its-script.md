# `unfinished-run-never-returns-to-its-script`

**Found by** the model that studied all known wrong answers.

**Showed.** A script ignored its run's status and made a marker, if it started the run through `script -c`, `env -i` or Python's `multiprocessing.Pool`, or copied the output by `os.popen`.

**Cause.** The guard did not find the script, or its rehearsal believed it.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md).

**Test.** `tests/bugs/cases/unfinished-run-never-returns-to-its-script`.
