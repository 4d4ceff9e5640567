# `no-standby-with-etcd-over-tls`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** The record is at etcds://, with $ETCDCTL_CACERT set for `run`, as docs/security.md advises. The certificate is on the shared file system. The launching machine loses power. No node takes over, and nothing says why, at the start or later.

**Cause.** crates/launcher/src/deputy.rs:122 passes on only $XDG_STATE_HOME. The deputy has its daemon's variables, so it cannot read the record, and line 143 ends it in silence. Read, and confirmed by the control.

**Fix.** The brief has the three variables that name etcd's certificates.

**Cost.** None.

**Test.** `tests/bugs/cases/no-standby-with-etcd-over-tls`.
