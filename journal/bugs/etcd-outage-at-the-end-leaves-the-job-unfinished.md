# `etcd-outage-at-the-end-leaves-the-job-unfinished`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** etcd goes down just before the program ends, and is back some 20 s later. The launcher does not wait: it empties the stores, and gives 0. The record says for ever that the job is unfinished. The standby takes it over and gives 125, `status` turns from finished to halted, and the next job with that key is refused.

**Cause.** `record_exit` (crates/launcher/src/commit/ending.rs:144) tries once, and only warns. `Claim::lead` (resume.rs:310) finds the stores closed, and halts, though status.json had the status. Read, and confirmed by the messages.

**Fix.** The next command or standby that finds the job's success in its directory, and not in its record, writes it there.

**Test.** `tests/bugs/cases/etcd-outage-at-the-end-leaves-the-job-unfinished`.

**Cost.** `resume` then gives 125, since it cannot check the job's files.
