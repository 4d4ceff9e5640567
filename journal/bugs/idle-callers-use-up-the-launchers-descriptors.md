# `idle-callers-use-up-the-launchers-descriptors`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** Under PBS, which is mocked here, the launcher opens a port for each daemon to call back. Callers with no key or secret connect to it meanwhile, and send a byte every 3 s. Each gets a thread and a descriptor of the launcher's, with no bound on their number, and keeps them for hours, also after the port has closed. With `ulimit -n 512`, 600 of them keep the job from starting, and it blames the installation. LSF and Grid Engine use the same port.

**Cause.** crates/hosts/src/callback.rs:58 starts a thread for every caller. The 10 s at line 81 are for each read, and not for the greeting. Read, and confirmed by the outcome.

**Fix.** One thread serves all callers of a port. Each has 10 s in all, and the ports share the room that a gate has.

**Cost.** None.

**Test.** `tests/bugs/cases/idle-callers-use-up-the-launchers-descriptors`.
