# `no-standby-if-the-launcher-is-first-cut-off`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** The launching machine loses its link to the nodes, but still reaches the job's directory. 25 s later it loses power, as when it is restarted to mend the link. No node ever takes over, no deputy is left, and no log says why. The checkpoint is kept.

**Cause.** crates/launcher/src/deputy.rs:154. A deputy that once sees the record move exits, and its daemon starts no other (crates/node/src/lifeline/far.rs:125). The comment there shows that this is meant, but docs/unattended.md has no such exception. Read, and confirmed by the control.

**Fix.** A deputy keeps watch for as long as its lifeline is down, and begins its wait again whenever the record moves (`deputy/watch.rs`). See `cut-off-node-revives-a-killed-job` for a launcher that is killed meanwhile.

**Cost.** None.

**Test.** `tests/bugs/cases/no-standby-if-the-launcher-is-first-cut-off`.
