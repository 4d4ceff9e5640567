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
left out, or every job would pay. Their copy in a static program cannot be told from the program, so those do pay.

The job's counter is a line through the first launcher's, a thousandth steeper. So it is ahead of whatever was read before the job left that machine.

Code that a program generates cannot be searched beforehand, so it is [taken to have](../bugs/generated-code-sees-the-counter-go-back.md) `rdtsc` and `rdtscp`. To assume `rdpid` too would halt every such program that pins a thread, so each page is [searched as it comes to run](../bugs/overwritten-rdpid-is-not-noticed.md). A forked child is treated alike.
