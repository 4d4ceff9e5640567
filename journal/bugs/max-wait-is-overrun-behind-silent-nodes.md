# `max-wait-is-overrun-behind-silent-nodes`

**Found by** a model that wrote none of the code, testing leads in the cluster.

**Showed.** A job has `--max-wait 15s`, and two of its three nodes fall silent. It halts 25 to 33 s after it says that it waits, and some 47 s after the fault. With `0s`, which "never waits", it halted 30 s after the fault. It costs only time.

**Cause.** The limit is looked at only between attempts (crates/launcher/src/backoff.rs:60), and each attempt waits out the silent nodes. Read, and borne out by the control.

**Fix.** Five more attempts followed the end of the wait. Now none does, if the job has said that it was waiting. With `0s` they are still made, since they are its only ones.

**Cost.** None.

**Test.** `tests/bugs/cases/max-wait-is-overrun-behind-silent-nodes`.
