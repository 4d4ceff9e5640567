# `next-job-starts-before-the-memory-is-free`

**Found by** a review, a run on machines or a lead.

**Showed.** a job of 3 GB ends on a standing node, and the next is started at once. Its worker should wait until the last one's memory is back. It starts after 4 s, and the whole job runs while that is still being freed. A worker measures the free memory once, so it keeps the small budget for its epoch: after a job that held 217 GB of 256, about 60. One core frees 7.6 GB of small pages a second. The order is shown here, and the budget only read.

**Cause.** crates/node/src/trustees.rs:83 waits a constant 4 s, and ignores the outcome. Confirmed by the control. So do crates/launcher/src/epoch/fleet.rs:16, with 3 s for nodes that end with the job, and crates/node/src/daemon.rs:157, in a recovery with no trustee.

**Fix.** `crates/node/src/freeing.rs` waits for a killed process for as long as any of its threads runs. A daemon does that before it starts a worker, for every worker that it has killed and every trustee that serves nobody.
That includes one whose heir died during its load, which nobody used to wait for. It gives the launcher a sign each second meanwhile, and also while a worker that it has killed still runs. Signs for the whole of an ending made `stuck-read-hangs-recovery` hang, whose worker is held by a tracer.
So a job whose nodes end with it waits for their memory at its end, and a recovery does not take a node that is freeing for a silent one.

**Cost.** The end of a job on local or hired nodes takes as long as the freeing, as it does natively.

**Left.** A job that is *stopped* on nodes that end with it still waits only for the leases, since its scheduler may allow no more.

**Test.** `tests/bugs/cases/next-job-starts-before-the-memory-is-free`.
