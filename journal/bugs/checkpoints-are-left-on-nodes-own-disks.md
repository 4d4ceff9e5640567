# Checkpoints were left on the nodes' own disks

**Showed.** `remove` cleaned no host if one was down, and a finished job left its memory on a host that it had moved away from.

**Cause.** `remove` gave up if any host could not be started, and nothing remembered the former hosts.

**Fix.** `remove` does without absent hosts. The record lists the hosts that the job has left, and over ssh they are called back at its end, or by
`remove`, to be emptied. Whichever cannot be reached is named. Slurm lets us start nothing outside the allocation, so there a former host is only
named.

**Test.** `tests/bugs/cases/checkpoints-are-left-on-nodes-own-disks`.

**Cost.** The record has a new field. A job's end may wait for ssh to give up on a former host.
