# A third lost worker halted a job that needed its node

**Showed.** With both nodes up, the job halted for too little memory.

**Cause.** A node that had failed three times since a checkpoint was left out unless no other was up.

**Fix.** Such a node is taken back if the others have too little memory. It also stays, for up to six failures, if it did run threads and only one
other would be left.

**Test.** `tests/bugs/cases/third-lost-worker-halts-a-full-job`.
