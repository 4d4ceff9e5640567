# Whoever took over Slurm's streams was given the key

**Showed.** A stand-in for `srun` joined the launcher to another user's daemon, which was given the job's key. The other way round, the user's daemon
took a stranger's key, and would have run their code.

**Cause.** The key was sealed against listeners, but neither end knew who the other was.

**Fix.** Each end sends a MUNGE credential for all that has passed, the orders included, and accepts only its own user's (`hosts/src/munge.rs`). The launcher decides
from its own machine's `slurm.conf` and `munged` whether to ask for that, and tells the daemon on its command line, so the streams cannot turn it off.
A cluster without MUNGE [has a fix of its own](key-goes-to-whoever-rewrites-slurms-streams.md).

**Cost.** Six short commands for each node at the start.

**Test.** `tests/bugs/cases/stranger-poses-on-slurms-streams`.
