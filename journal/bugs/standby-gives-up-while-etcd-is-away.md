# `standby-gives-up-while-etcd-is-away`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The record is in an etcd on the launching machine. That machine restarts, which takes 55 s. etcd comes back with the record whole. No node ever takes the job over, and no log says why.

**Cause.** crates/launcher/src/deputy.rs:143: a deputy ends for good at any failed read of the record after its first 10 s, and 10 s more for each rank. A daemon starts only one (crates/node/src/lifeline/far.rs:125). Read, and confirmed by the control.

**Fix.** A deputy waits for a record that it cannot read, and says so in the log.

**Cost.** None.

**Test.** `tests/bugs/cases/standby-gives-up-while-etcd-is-away`.
