# `second-submission-empties-a-running-jobs-log`

**Found by** looking for [the hole that a second start leaves](refused-second-command-leaves-a-hole-in-the-output.md) elsewhere.

**Showed.** A job prints its result to Slurm's log, which has a fixed name. Its script is submitted again. Slurm empties the log, and that run is refused. The first job ends with 0, and the log lacks all that it had printed before.

**Cause.** Only a new launcher looked whether the log had been emptied.

**Fix.** The running one looks too, before each release and at the exit, and refills the log from the same copy. A script's own `>>` file is left alone, since that may be rotated.

**Cost.** One read of 256 bytes for each release. Beyond 256 MiB there is no copy, and only a warning. If the log is emptied during a release, the rest of that is there twice.

**Test.** `tests/bugs/cases/second-submission-empties-a-running-jobs-log`.
