# `paused-launcher-is-replaced-after-a-brief-cut`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** The user pauses the launcher. Meanwhile one node is off the network for 14 s. That node says "the launcher's machine is lost", and runs the job on. That machine was up throughout. When the launcher is continued, it exits with 125.

**Cause.** One broken lifeline and a still record are enough (crates/launcher/src/deputy.rs:134). The other nodes' lifelines are whole. Read, and confirmed by the control.

**Fix.** A daemon without its lifeline asks up to four others every 3 s. Its deputy's wait begins again whenever one still has its own.

**Cost.** None.

**Test.** `tests/bugs/cases/paused-launcher-is-replaced-after-a-brief-cut`.
