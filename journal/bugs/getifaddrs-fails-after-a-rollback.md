# `getifaddrs-fails-after-a-rollback`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A checkpoint falls between the `socket` and the `bind` of a netlink socket, as `getifaddrs` and `getaddrinfo` make them. After a stop and a `resume`, or a lost node, that `bind` should succeed. It gives EINVAL. A program that called `getifaddrs` in a loop saw it fail after 4 to 22 rollbacks, in 6 runs of 6. This one makes the two calls itself, so that the checkpoint is sure to fall between them.

**Cause.** crates/origin/src/files/sockets/restore.rs:101 leaves a socket unbound only if it is a Unix one or has no Internet port. An unbound netlink socket falls to :106, and is bound. Read, and the outcome fits.

**Fix.** A netlink socket with no port is left unbound. One that had a port gets the same, or the job halts until that is free.

**Test.** `tests/bugs/cases/getifaddrs-fails-after-a-rollback`.
