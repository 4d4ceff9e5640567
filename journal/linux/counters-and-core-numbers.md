# Counters and core numbers

`rdtsc` reads a counter that starts at each machine's boot, so it [went back](../bugs/rdtsc-goes-back-on-another-machine.md) for a thread that moved.
`rdtscp` and `rdpid` name the real core, so two pinned threads [could take one number](../bugs/rdtscp-gives-pinned-thread-another-cpu.md).

| Option | Outcome |
|---|---|
| Hide them from `cpuid` | Programs use `rdtsc` and `rdtscp` without asking. |
| Trap them always, by `PR_SET_TSC` | The runtime's own clock uses them, so the trap must go on and off around every run of guest code. That takes 12 µs in a nested AMD virtual machine, where the first guess was 0.3. The guest's vDSO traps too. |
| Patch them in the code | A program may check its own bytes, and data can look like an instruction. |
| Search the code, and trap only if it has them and the answer would be wrong | Chosen. A false find costs only time, but for `rdpid`. |

The origin searches the executable sections of each mapped file once. A match of the bytes counts if decoding from any of 15 places, 128 bytes earlier, arrives at it.
A file without sections may be packed, and is taken to have `rdtsc` and `rdtscp`. The C library and its loader have `rdtsc`, for jitter and statistics, and are
left out, or every job would pay. Their copy in a static program cannot be told from the program.

So an `rdtsc` does not count if the next few instructions overwrite its high half unread. The low half wraps within two seconds, and any thread may be kept waiting that long, so no run can show whose counter it came from.
That covers all that a static glibc 2.36 has, with libstdc++: the jitter of an adaptive mutex, in two places. A static glibc that keeps the whole count, as old ones do for a thread's CPU clock, still pays.

| Two nodes with different boots, in a nested virtual machine; µs, one run each | Dynamic | Static |
|---|--:|--:|
| A futex wake that finds nobody, before | 2.3 | 5.4 |
| The same, now | 2.7 | 2.7 |

So the trap had added 3 µs to each call and fault on that machine, where an earlier one had shown 12.

We first meant to take the right to run from the pages that have the instruction, and to trap only once one had run. But glibc's is in `pthread_mutex_lock` itself.

The job's counter is a line through the first launcher's, a thousandth steeper. So it is ahead of whatever was read before the job left that machine.

Code that a program generates cannot be searched beforehand, so it is [taken to have](../bugs/generated-code-sees-the-counter-go-back.md) `rdtsc` and `rdtscp`. To assume `rdpid` too would halt every such program that pins a thread, so each page is [searched as it comes to run](../bugs/overwritten-rdpid-is-not-noticed.md). A forked child is treated alike.
