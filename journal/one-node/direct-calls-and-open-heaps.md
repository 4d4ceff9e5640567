# Calls without a signal, and heaps that grow without the host

This follows [near-calls-and-fresh-frames.md](near-calls-and-fresh-frames.md), which left seven programs at 1.15 to 1.32 times
native on one node. **Every figure here is from a heavily shared Intel machine** (load 50 to 300 on 32 cores, with others' work on
the 8 that were used). Counts and large ratios mean something; whole-program times only hint.

## The problem

Profiles showed little: 63 to 94% of the samples were in the guest's own code. The loss is waiting, mostly in one thread that the
other seven wait for. So a throw-away timer went round every trap:

| Program | What it waited in |
|---|---|
| minimap2, bwa | 66,000 and 26,000 calls of `mprotect`, at 86 and 51 µs each |
| abyss | 420,000 calls of `lseek`: 0.2 µs each in the runtime, and 1.5 for the signal |
| minia | 220,000 futex calls, 61,000 of them wakes by the main thread; about 75,000 calls on files |
| skesa | 1,756 calls of `clone`, at 390 µs each. Its guest CPU time is the same as natively |
| soapdenovo2 | 119,000 short sleeps, and 17,000 first touches |

## Growing heaps

| Design | Verdict |
|---|---|
| Tell glibc to grow in larger steps | Reasoned about only. A thread's arena ignores `M_TOP_PAD` when it grows, and setting it also freezes the threshold for `mmap`. |
| Leave blank memory unregistered, for the kernel to fill | Reasoned about only. The node would not know what is resident, so budgets, cuts and recalls would each need a scan; and each change of registration takes the same lock as `mprotect`. |
| Fill pages ahead, and change the host's protection at each step | Reasoned about only. That keeps the lock, which is the cost. |
| **Open the host's protection ahead, and let absent pages fault** | Chosen. |

The rest of the extent is set *ajar*. An access there still traps, and is refused by the cached rights as before. The one invariant,
that no page is present in a span that is ajar, is kept on the node alone: anything that installs a page shuts the span first. So no
protocol changed. `--no-open-ahead` turns it off.

The thread that makes huge frames also held the host's lock on mappings while it touched a fresh frame, for up to 6 ms in a virtual
machine. It now uses a plain store. That was not timed alone.

## Direct calls

| Design | Verdict |
|---|---|
| Rewrite hot sites as the program runs | Reasoned about only. It needs every thread stopped, and cannot know where instructions begin. |
| Publish each lent file's offset for a stub to read | Designed, and dropped: a `vfork` child shares the memory but not the descriptors. It would also help only one call. |
| Jump in, but then block signals and leave by `rt_sigreturn` | Reasoned about only. Three system calls would remain. |
| **Rewrite glibc as it is mapped; enter and leave without the kernel** | Chosen. |

I had taken it that a jump must overwrite a neighbour of the `syscall`. But glibc mostly puts `mov eax, NUMBER` just before it, and
that is as long as a jump. One instruction replaces one, and the `syscall` stays, for restarts and as the way to fall back. The unwinder's
table says where functions begin, so decoding from there proves each boundary. `read` loads its number with `xor`, and is still a signal;
so are all the calls of static programs and of musl.

Kicks are not blocked during such a call. The handler only redirects the call's last jump to a trap, so a thread whose lease has ended still
runs no further instruction. The test of that found the trap's resume flag leaking into the guest's flags.

`--no-direct-calls` turns it off. It adds 4 to 13 ms of CPU time to a start (measured with all 400 sites rewritten; now only those of
nineteen calls are), and a program can see that glibc has changed. For that reason direct calls [were later removed](code-as-linked.md).

| µs, three runs | Native | Before | After both changes |
|---|--:|--:|--:|
| `lseek` on a lent file | 0.15, 0.12, 0.13 | 1.70, 1.70, 2.06 | 0.41, 0.50, 0.59 |
| A heap grows by a page, one thread | 3.2, 4.1, 3.3 | 10.3, 6.5, 9.9 | 6.8, 6.6, 5.3 |
| The same, four threads | 7.0, 7.5, 13.8 | 30, 34, 31 | 23, 21, 16 |

## Making threads

skesa makes eight threads, joins them, and does that some 200 times. Natively the creator never sleeps. Ours waits for the origin in each
`clone`, and then for a core that its own children have taken. A loop that makes eight busy threads took 0.2 ms natively to make them,
and 6 to 7 ms with us (medians).

Half of that was an accident. Each new thread reported its arrival over TCP, and the creator's next call on its line had to wait for the
launcher to read that. The launcher now notes the thread when it deals the id, and the thread reports only if a poke may have missed it.
The median fell to 3.5 ms, and the best tenth from about 3 ms to 0.4. **skesa's own time did not measurably change** on this machine.

I also tried hints to the scheduler, alone and together: a short slice for the creator, for any thread that sleeps on a line, and for the
launcher; spare threads that preempt nobody; spinning for the answer. The best took 3.5 ms to 2.0, within the noise. None was kept, and as they
were throw-away edits none is in the history.

Each `open` also made and deleted a timer, in case it had to be cancelled: 8% of the samples in a loop of them. A thread now keeps one.

## Where it stands

Wall time in seconds, 8 threads on one node of 8 cores, in alternated runs. Every answer matched the native one.

| Program | Genome, Mb | Native | Before | After |
|---|--:|--:|--:|--:|
| minimap2 | 1.5 | 4.6, 4.6, 5.6 | 6.1, 5.7, 9.0 | 4.7, 5.5, 6.7 |
| bwa | 1.5 | 4.1, 4.0, 4.2 | 4.8, 4.4, 5.5 | 4.2, 4.3, 5.5 |
| abyss | 0.7 | 8.2, 10.7 | 9.6, 15.2 | 9.2, 10.1 |
| minia | 2 | 5.8, 9.2 | 8.2, 12.1 | 8.2, 11.5 |
| bcalm | 2 | 6.0, 9.9 | 8.8, 12.4 | 10.2, 10.0 |
| skesa | 0.2 | 9.5, 9.4 | 12.8, 12.9 | 12.3, 14.9 |
| soapdenovo2 | 0.3 | 5.8, 8.0 | 7.5, 10.3 | 7.6, 11.3 |

The runs of minimap2 and bwa are from before the change to arrivals. The kernel CPU time of abyss and bwa fell by about a third to a half in every run.

Gathered on the first of four nodes that shared those cores, with default options, one run each gave (native, before, after): minimap2
6.1, 9.0, 7.3; abyss 8.4, 12.4, 8.0; bwa 7.4, 8.4, 8.6. They were too short to commit a checkpoint.

**The target, a mean of 1.05 with none over 1.15, has not been shown to be met**, and skesa, minia and bcalm very likely still miss it on
inputs this small. It needs measuring on a quiet machine.

## What is left

- **A call to the origin is a sleep**, and on busy cores a sleep can cost a time slice. That is skesa's `clone` and `exit`, and the
  files of minia and bcalm (110,000 voluntary switches against 16,000 natively). The next idea is for `clone` not to wait: ids dealt ahead, and
  the origin told over a line that the node's next call or message waits for. For files, it is to run the origin in node 0's worker.
- Freeing 400 MB and touching it afresh cost about what they do natively, so I left first touches and discards alone.
