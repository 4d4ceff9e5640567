# Two lost nodes halted a job whose stores were shared

**Showed.** Both copies were whole in the job's directory, and the job halted because they were out of reach.

**Cause.** Only a new launcher had a lost node's store served by another.

**Fix.** When an epoch cannot be opened, the hosts that are left start second daemons for the absent stores. Those run no workers, and are asked only
if the store's own daemon does not answer.

**Test.** `tests/bugs/cases/two-lost-nodes-halt-job-with-shared-stores`.
