# `checkpoint-keeps-a-pipeline-that-the-stop-cut-short`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program runs `producer | sort >sorted` by `system`. The job is stopped, and the producer gets its SIGTERM 0.7 s before the launcher, which is within the second that is allowed for. The shell gives sort's status 0. A periodic checkpoint commits in between. `resume` then answers for 30 of 60 lines, with status 0. A command that catches SIGTERM and exits with a small status passes in the same way.

**Cause.** crates/origin/src/process/placeholder/mod.rs:229 notes a Break only if the command itself was killed, or gave over 128. So Doubts does not hold this checkpoint back, though check_bystanders would refuse the same state. Only read; the control fits.

**Fix.** No checkpoint commits within a second of the end of any command, whatever its status. A stop that comes meanwhile refuses it.

**Test.** `tests/bugs/cases/checkpoint-keeps-a-pipeline-that-the-stop-cut-short`.

**Cost.** The checkpoint that follows a command commits up to a second later. The program does not wait for that.
