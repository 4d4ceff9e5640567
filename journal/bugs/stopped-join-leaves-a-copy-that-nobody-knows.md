# `stopped-join-leaves-a-copy-that-nobody-knows`

**Found by** a model that tested the operator's tools and wrote none of them.

**Showed.** a job that is down to one machine is stopped, or its launcher killed, while another joins. That one has a whole copy by then. Neither `remove` nor the job's end deletes it or names the node.

**Cause.** launcher/src/commit/coordinator/borrowing.rs:38 writes to the joiner's store before `record.stores` names it. Only read.

**Fix.** The record names a borrowed store or mirror before anything is written there.

**Cost.** One more swap of the record.

**Test.** `tests/bugs/cases/stopped-join-leaves-a-copy-that-nobody-knows`.
