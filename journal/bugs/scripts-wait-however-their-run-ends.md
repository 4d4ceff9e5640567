# `scripts-wait-however-their-run-ends`

**Found by** the model that turned the guard's burden of proof round. It is a table of the endings that the other tables lacked.

**Showed.** Their "halt" is a job that cannot begin, and their SIGTERM reaches all processes at once. Here a lost node halts the run, or the signal reaches one process first.

**Cause.** A gap in the tests. The guard held in each of those endings.

**Fix.** See [the design](../operating/overseeing-a-script.md).

**Test.** `tests/bugs/cases/scripts-wait-however-their-run-ends`.
