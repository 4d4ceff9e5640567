# What one node costs

## The problem

On one node there is no coherence to pay for, yet real programs ran well behind native. Placement gathers most of them on
one node, so this decides their speed on a cluster too. `perf`, and a throw-away count of traps by kind, gave this for
small inputs on a heavily shared machine, where only CPU time and counts mean anything:

| Program | Kernel CPU, s: native | Ours | What the traps were |
|---|--:|--:|---|
| soapdenovo2 | 2.0 | 21.4 | 49% of all samples were in starting a timer, for `usleep(1)` |
| wtdbg2 | 3.5 | 15.2 | 2.5 million sleeps, 1.0 million futex calls, 470,000 clock reads |
| bcalm | 1.3 | 9.8 | 510,000 clock reads; 50,000 calls on files, each a round trip to the origin |
| minimap2 | 1.1 | 2.1 | 61,000 `mprotect` calls, each followed by a fault |
| kmc | 1.7 | 3.2 | Calls on files, first touches, and 834 threads |

## Where it stood

Later work, and the present figures, are in [near-calls-and-fresh-frames.md](near-calls-and-fresh-frames.md).

Wall time over native, with 8 threads on 8 cores. Medians of three alternated runs on a quiet 32-core AMD virtual
machine, four programs at a time. One program's runs differ by up to 20%, so trust the means more than the rows. Only
exit statuses were checked here. These runs last seconds, which magnifies fixed costs; longer ones were not measured.

| Program | Genome, Mb | Native, s | Default | `--no-huge-pages` | `--no-polling` |
|---|--:|--:|--:|--:|--:|
| abyss | 1 | 5.5 | 1.15 | 1.13 | 1.08 |
| bcalm | 6 | 10.3 | 1.52 | 1.67 | 2.15 |
| bwa | 2.5 | 5.4 | 1.15 | 1.18 | 1.23 |
| kmc | 6 | 3.5 | 1.51 | 1.33 | 1.49 |
| minimap2 | 2.5 | 8.3 | 1.07 | 1.01 | 1.13 |
| megahit read2sdbg | 2.5 | 10.5 | 0.95 | 1.18 | 1.11 |
| skesa | 0.5 | 11.0 | 1.18 | 1.13 | 1.22 |
| soapdenovo2 | 1 | 12.5 | 1.09 | 1.15 | 1.25 |
| wtdbg2 | 2.5 | 12.2 | 1.01 | 1.13 | 1.14 |
| wtpoa-cns | 0.5 | 7.2 | 1.02 | 0.96 | 1.02 |
| **Geometric mean** | | | **1.15** | **1.17** | **1.25** |

**The target, a mean of 1.05 with none over 1.15, is missed at these sizes.** The same machine, in µs an operation:

| Operation | Native | Default | With its switch off |
|---|--:|--:|--:|
| `clock_gettime` | 0.03 | 0.04 | 3.1 (`--no-vdso`) |
| A futex wake that finds nobody | 0.26 | 3.3 | |
| `stat`, which the origin answers | 1.1 | 31 | 156 (`--no-polling`) |
| Create and join a thread | 88 | 327 | 516 (`--no-polling`) |
| Grow a `realloc` block by 1 MiB and touch that, up to 100 MiB | 619 | 595 | 2,335 (`--no-room-to-grow`) |
| A remote read fault on 4 nodes, with `--no-read-ahead` | | 118 | 225 (`--no-polling`) |

## A short sleep must really sleep

Programs poll with `usleep(1)` or `nanosleep(1 ns)`, and Linux makes either last 50 µs. Guest threads inherited the I/O
threads' timer slack of 1 ns, and so had the hardware timer reprogrammed at every call. Restoring the slack took
soapdenovo2 from 21.4 s in the kernel to 4.0. I thought that was all, but wtpoa-cns still made 4.3 million sleeps: the
deadline had passed by the time we looked at it, so we never slept. Now a deadline within the slack is slept for once, and
its kernel time went from 9.0 s to 4.9. This is Linux's behaviour and no trade-off, so it has no switch.

## A vDSO

| Design | Verdict |
|---|---|
| Give the guest the host's vDSO | Its clock is the node's, and would jump back when a thread moves. |
| Our own arithmetic on the TSC | Reasoned about only. Every other reader of the job clock would need the same calibration, and some hosts have no usable TSC. |
| Call the host's vDSO, and roll back if interrupted | Reasoned about only. Rolling back needs registers that the host's code has spilled we know not where. |
| **Call the host's vDSO, and roll forward** | Chosen. |

The library is ordinary guest memory. It saves its own registers and jumps to a gate, whose whole contract is "the time
in `rax`, then jump to `xmm0`". The runtime can honour that from any instruction, so no signal frame, migration or
checkpoint ever holds an address in the host's code. `tests/guests/clocks.c` reads the clock under a storm of signals and
migrations, and compares it with the system call.

## Polling on idle cores

A call to the origin wakes four threads in turn, and a remote fault three or four. Waking is nearly all of the cost.
bcalm makes tens of thousands of such calls from one thread, 10,000 of them to open files that do not exist. Now each of
those threads looks for its next message for 200 µs before it sleeps, but only if `/proc/stat` showed one and a half of
the process's cores idle in the last 50 ms. It costs CPU time that nobody wanted: about 3 s more in the kernel for bcalm.
Under a CPU quota that time is not free, and `--no-polling` is the cure. Placement does not count it as progress.

Counting our own running threads would miss the launcher and other jobs. Noticing that a `sched_yield` was slow would
pay for each discovery with a message delayed by a time slice. Both were only reasoned about. Futex waits do not poll,
since idle workers that wake every millisecond would never rest.

## Huge frames

Traps will always cost something, so I looked for time to win back. A background thread has the kernel collapse each
2 MiB block that is wholly present and writable. The protocol is not told: the kernel refuses a block with an absent or
protected page, and splits it again in 12-19 µs. Kernels before 6.3 could lose a protection that raced with this, so they
get none.

A collapse took 1.6 ms, but 5-8 ms when the hypervisor had to find the frame, and the process's faults wait meanwhile.
Touching a huge frame just before leaves 1.3-1.8 ms under the lock. The first version collapsed at any time, gained
nothing on average and cost minimap2 8%; now it waits for a tick with few faults. Programs with large random tables gain
up to 20%. Those that only stream through their buffers lose: kmc 14%. Pages that are shared between nodes are
write-protected, so they stay small.

## Mappings

- `mremap` copies, at 0.5-0.7 ms a MiB, where Linux moves page tables. Rather than copy faster, a mapping that has had to
  move once goes to the middle of the largest gap, where it can grow in place from then on.
- Mapping 256 KiB, touching it and unmapping it took 117-186 µs against 5-8: the discard waited for the hold on the page
  that had just faulted. It now ends that hold, and takes 23. (Shared machine.)
- A heap that grows by a page costs 9 µs against 2.7. The profile is flat, and I left it.

## Not done

- **A way into the runtime without a signal.** After the above, signals are about 4% of the samples of soapdenovo2 and
  wtdbg2. A `syscall` instruction is two bytes, so a jump must overwrite a neighbour, which another thread may be stopped
  at, on any node or in a checkpoint, or which may be a branch's target. It could be made sound by patching only whole,
  decoded sequences while every thread is stopped, but not cheaply. That was only reasoned about.
- **Threads.** Making one asks the origin once and starts a host thread, and ending one asks twice. With every core busy
  (and the machine shared), `clone` took 0.6-1.7 ms: 0.5-1.4 s of kmc's 2.4-3.7, and 1.5 s of skesa's 10. I guessed that
  the launcher was waiting for a core, but marking its I/O threads latency-critical changed nothing (kmc: 3.3-3.7 s
  against 3.4-3.7). More likely the caller waits for its own core after it has slept, so the next thing to try is not to
  sleep: deal ids out ahead, and keep host threads.
  An arriving thread does ask for its stack top and TLS at once; that was not measured alone.
- **Names.** `open`, `stat` and `unlink` still go to the origin, and are most of what bcalm loses.
