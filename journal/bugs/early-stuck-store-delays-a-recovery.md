# `early-stuck-store-delays-a-recovery`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** One of six nodes' disks sticks in the job's first seconds, and another node's daemon is killed. Threads run again after 15 s. With the same faults later, it is 6 s.

**Cause.** A store that has no folder of the job answers the roll call though its disk is stuck. It gets that folder only at the first inspection (crates/launcher/src/commit/coordinator/fitness.rs:80). So the opening counts on it, times out, and is made again (commit/opening.rs:104-132). Read, and the control fits.

**Fix.** In a recovery's roll call, a store that has no ledger of the job must make one, so a stuck disk shows there. The start of a job is no slower.

**Test.** `tests/bugs/cases/early-stuck-store-delays-a-recovery`.
