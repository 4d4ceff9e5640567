# A job's own log stopped its resubmission

**Showed.** A job listed the directory of Slurm's logs, and sent its output elsewhere. The next submission was refused for its own log.

**Cause.** Only the files that a launcher was given, and names that looked like logs, were excused.

**Fix.** The files that `scontrol show job` names are excused too.

**Test.** `tests/bugs/cases/own-log-stops-resubmission`.
