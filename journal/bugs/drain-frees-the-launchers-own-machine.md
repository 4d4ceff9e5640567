# `drain-frees-the-launchers-own-machine`

**Found by** a test of the operator's tools.

**Showed.** The launcher runs on the first of three nodes, as it always does under Slurm. That machine is due for maintenance, so its operator gives `drain DIR 0`, which says "is drained", with status 0 and no warning. The machine is then shut down: SIGTERM to every process, and then the power. The job should go on, or `drain` should have refused. The job stops with 143, no node takes it over, and it lies there until somebody comes. By the manual, with the power alone the work since the last checkpoint is lost, and so is the job if it has no standby.

**Cause.** `drain` asked only about threads and copies, and never whether the launcher, and so the program's files and children, were on that machine.

**Fix.** Each daemon tells which kernel it runs on. If that is the launcher's, and some other member's is not, the node is drained but the command fails, and says how to free the machine.

Handing the job to a deputy was not built. The user's `run` would end with the job unfinished, and under a scheduler its script and allocation with it.

**Cost.** A script that drains that node now gets status 125.

**Test.** `tests/bugs/cases/drain-frees-the-launchers-own-machine`.
