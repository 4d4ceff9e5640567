# Python's second listing stopped a rerun

**Showed.** A script made a file beside itself, and then imported a module. Any new file in that directory made the same command refuse the stopped job.

**Cause.** Python lists a directory on its path again once that has changed, and only the first listing was excused.

**Fix.** The calls around a listing show what it is for. Python asks three times what a directory is before its first. After a later one it goes straight on to the next directory on its path, or to the module, which a script's own listing does not.

**Test.** `tests/bugs/cases/pythons-second-listing-stops-rerun`.
