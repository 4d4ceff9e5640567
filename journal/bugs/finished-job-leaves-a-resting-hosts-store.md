# `finished-job-leaves-a-resting-hosts-store`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** Over ssh, one host's daemon is killed, and the job finishes while that host rests. Its checkpoint stays on that disk for good. A warning says "cannot reach", though ssh would reach it and was never tried. ssh is imitated.

**Cause.** `recall_former_stores` (crates/launcher/src/pool/hired.rs:222) passes over any name that has an address, even that of a dead daemon. Only read.

**Fix.** If a hired host refuses the call that empties its store, a new daemon is started there and asked. One that is silent is not called on.

**Test.** `tests/bugs/cases/finished-job-leaves-a-resting-hosts-store`.
