# `standby-asks-its-own-machines-server`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** each machine has a server of its own on 127.0.0.1, as a local database or cache has. After a takeover the program connects to it for the first time. It should halt, as it does for a Unix socket (ADDRESS=a path on the machine's own disk). It gets the node's server's answer, and the status is 0.

**Cause.** only paths reach `world::check` (crates/origin/src/files/abroad.rs:50, 66). An address that means "this machine" does not. Read, and confirmed by the run.

**Fix.** After a takeover, the job halts before it connects or sends to loopback or an abstract name, unless it has bound that itself or asks for a host's name. What a command connects to is not seen.

**Test.** `tests/bugs/cases/standby-asks-its-own-machines-server`.

**Cost.** Such a job needs `resume`.
