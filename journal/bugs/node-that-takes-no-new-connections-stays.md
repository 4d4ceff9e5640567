# A node that took no new connections stayed

**Showed.** Its open connections worked, so it stayed in the job, and no checkpoint was ever made again.

**Cause.** Only the mesh and the leases could end an epoch. A store that did not answer only caused a warning.

**Fix.** When a store fails to answer a checkpoint or an inspection, it is dialled once more. If it takes no connection and the next one
does, its node is lost. Not so with only two nodes, where the other could take no checkpoint either.

**Test.** `tests/bugs/cases/node-that-takes-no-new-connections-stays`.

**Cost.** The job goes back to its last checkpoint. A daemon that is paused for over 20 s loses its node too.
