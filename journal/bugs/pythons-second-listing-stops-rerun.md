# Python's second listing stopped a rerun

**Showed.** A script made a file beside itself, and then imported a module. Any new file in that directory made the same command refuse the stopped job.

**Cause.** Python lists a directory on its path again once that has changed, and only the first listing was excused.

**Fix.** The refusal stays, since [nothing shows which names of a listing a program has used](../failures/same-command.md). It names the file and `tessellate resume`, which goes on. So does a requeue.

**Test.** `tests/bugs/cases/pythons-second-listing-stops-rerun`.
