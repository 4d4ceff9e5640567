# `rdtscp-names-a-core-that-the-job-lacks`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** a job has only some of one machine's cores, as under `taskset` or Slurm. Its threads are not pinned. They count in a slot for the core that `rdtscp` names, and it adds up `get_nprocs_conf()` slots. That is the job's count of cores, but `rdtscp` gives the real core's number. The sum is 0, not 4000, with status 0.

**Cause.** crates/worker/src/guest/telltales.rs, `prepare`: on one boot, `rdtscp` traps only for a confined thread. `rdpid` never does, on any number of machines, and halts only a confined one. Only read.

**Fix.** On a node that has a real core whose number the job lacks, `rdtscp` traps if a file has it. `rdpid` cannot, so a job whose code has it halts there.

**Cost.** A new halt. On such nodes, a program that has `rdtscp` pays for the trap in every fault, call and reading of the clock, as it does on several machines.

**Test.** `tests/bugs/cases/rdtscp-names-a-core-that-the-job-lacks`.
