# A rerun ignored what a child had read by way of /proc

**Showed.** The same command gave the old answer after a change to a file that a child had read as `/proc/self/cwd/NAME`.

**Cause.** Paths in `/proc` and `/dev` were taken for the machine's own.

**Fix.** The observer follows the thread's own `cwd`, `root` and `fd/N` first.

**Test.** `tests/bugs/cases/rerun-ignores-what-a-child-read-by-way-of-proc`.

**Cost.** None.
