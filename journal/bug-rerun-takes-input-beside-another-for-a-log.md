# A new input passed for a log once its neighbour was read

**Showed.** `day4.log` was added beside `day1.log`, and the same command gave the old answer.

**Cause.** Any numbered log was excused once the job had read some other file there.

**Fix.** None is excused if the command has a pattern for its ending. Otherwise it must be named as this launcher's own log is, or as Slurm's are, or be the first with its ending there.

**Test.** `tests/bugs/cases/rerun-takes-input-beside-another-for-a-log`.

**Cost.** Other jobs' logs, under other names, can refuse the same command.
