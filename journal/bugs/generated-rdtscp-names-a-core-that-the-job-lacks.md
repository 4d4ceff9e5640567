# `generated-rdtscp-names-a-core-that-the-job-lacks`

**Found by** a model that tested the core and wrote none of it.

**Showed.** the job has a part of a machine, and pins nothing. Generated `rdtscp` names the node's real core, which is not among those of `sched_getaffinity`, so a table with a slot for each CPU is overrun. So does `rdpid` in writable code that is never overwritten. The status is 0, and nothing is said.

**Cause.** since 37b3184c `prepare` (worker/src/guest/telltales.rs:83) does not trap for generated code on an unknown core, and `has_rdpid` (linux/src/memory/generated.rs) looks for no `rdtscp`. Line 35 there skips writable code unless a thread is pinned. Read, and it fits the control.

**Tried.** To trap the counter for any generated code brought [`clock-crawls-once-code-is-generated`](clock-crawls-once-code-is-generated.md) back: 300,000 readings of the clock took 6.3 s in place of 0.01.
To search all writable code halted a job with a table of 1.5 GiB in a heap that may run.

**Fix.** [A page is searched as it comes to run](overwritten-rdpid-is-not-noticed.md). If it has `rdtscp`, the node's threads are interrupted, and trap it from then on. Nothing need be kept in a checkpoint, since a new worker searches afresh.

**Test.** `tests/bugs/cases/generated-rdtscp-names-a-core-that-the-job-lacks`.
