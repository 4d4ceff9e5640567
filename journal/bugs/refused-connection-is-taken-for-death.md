# A refused connection was taken for proof of death

**Showed.** A tunnel to a living node ended. The next epoch began at once, while that node's threads ran on under their lease.

**Cause.** A refusal was turned into "the daemon is gone", and the wait for the lease was skipped.

**Fix.** The node is still given up at once. But the next epoch waits for its lease to end, unless the launcher can see that the worker's
process is gone.

**Test.** `tests/bugs/cases/refused-connection-is-taken-for-death`.

**Cost.** If a daemon on another machine is killed, or that machine restarts at once, recovery takes up to a lease longer.
