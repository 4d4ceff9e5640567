# `generated-rdtscp-names-a-core-that-the-job-lacks`

**Found by** a model that tested the core and wrote none of it.

**Showed.** the job has a part of a machine, and pins nothing. Generated `rdtscp` names the node's real core, which is not among those of `sched_getaffinity`, so a table with a slot for each CPU is overrun. So does `rdpid` in writable code that is never overwritten. The status is 0, and nothing is said.

**Cause.** since 37b3184c `prepare` (worker/src/guest/telltales.rs:83) does not trap for generated code on an unknown core, and `has_rdpid` (linux/src/memory/generated.rs) looks for no `rdtscp`. Line 35 there skips writable code unless a thread is pinned. Read, and it fits the control.

**Open.** A fix was built: on a core whose number the job lacks, the counter traps for any generated code, and writable code is searched for `rdpid`. The case then held. Each half was taken out again, since it broke ordinary jobs:

- With the trap, [`clock-crawls-once-code-is-generated`](clock-crawls-once-code-is-generated.md) is back: 300,000 readings of the clock took 6.3 s in place of 0.01. That would hit every runtime with a compiler under a scheduler.
- With the search, a job with a table of 1.5 GiB in a heap that may run, an eighth of it zeroes, halted at its end for nothing.

Left to try: search code when it gains the right to run, and trap only if it has `rdtscp`. That must be kept in checkpoints, and cannot cover writable code.

**Test.** `tests/bugs/cases/generated-rdtscp-names-a-core-that-the-job-lacks`.
