# `clock-crawls-once-code-is-generated`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a job has part of one machine, as under `taskset` or Slurm. The program maps one page for code, and then reads the clock 300,000 times. That took 11 ms, and takes 5 s. A plain loop in node takes 2.5 times as long as it did, since its collector reads the clock.

**Cause.** crates/worker/src/guest/telltales.rs, `prepare`: generated code counts as having `rdtscp`, so the counter traps on an unknown core. Then each `clock_gettime` traps too, and switches PR_SET_TSC twice. Confirmed by perf: `set_tsc_mode` has 29% of node's time. The journal's cost names only faults and calls.

**Fix.** On a core whose number the job lacks, the counter traps only if a file's code has `rdtscp`, and no longer for generated code alone.

**Cost.** That undoes a part of [`rdtscp-names-a-core-that-the-job-lacks`](rdtscp-names-a-core-that-the-job-lacks.md): in generated code, an unpinned thread's `rdtscp` [still names the real core](overwritten-rdpid-is-not-noticed.md).

**Test.** `tests/bugs/cases/clock-crawls-once-code-is-generated`.
