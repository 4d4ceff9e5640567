# `etcd-outage-ignores-max-wait-and-stop`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** etcd goes away under two jobs that have a checkpoint. Their threads stand still. One has --max-wait 5s, and the other gets SIGTERM. 90 s later both are still there.

**Cause.** `keep_beating` (crates/launcher/src/record/keeper.rs:213) drops its errors, and `await_lease` (line 149) waits with no limit. Neither knows of --max-wait, of a stop, or of what the job says that it waits for. Only read.

**Fix.** A thread that needs neither the record nor the epoch watches the lease (`crates/launcher/src/outage.rs`). After 20 s without one it says so, and ends the launcher at a stop or at `--max-wait`.

**Test.** `tests/bugs/cases/etcd-outage-ignores-max-wait-and-stop`.

**Cost.** Neither acts sooner than 20 s after the lease has lapsed.
