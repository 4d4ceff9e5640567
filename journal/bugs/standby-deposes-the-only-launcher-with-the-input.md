# `standby-deposes-the-only-launcher-with-the-input`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** `producer | tessellate run ... >out`. The launching machine stands still for 45 s, as a virtual machine may, or one that loses its network and its file server. A node takes the job over, and at once halts it, since it has no such stream. The launcher wakes with its pipe intact, finds itself deposed, and exits with 125. With --no-standby the same job waits the fault out and finishes. So the default standby ends a job that would have lived.

**Cause.** crates/launcher/src/deputy.rs:114 gives no deputy to piped output, but gives one to piped input, for which it can never go on. The deputy claims the record before it finds that out. Read, and confirmed by standby.log.

**Fix.** A deputy reads the checkpoint and the undo log before it claims. It declines if the job needs a stream or a connection, or has done what cannot be undone.

**Cost.** One more roll call in each takeover.

**Test.** `tests/bugs/cases/standby-deposes-the-only-launcher-with-the-input`.
