# Where a program saw something other than Linux, and nobody was told

## The problem

People who had not written Tessellate ran the Linux Test Project and small programs of their own under it, and read its code. They
found nine places where the program saw something that Linux would not show it, or where the job stopped or waited for no stated
reason. Each was reproduced on commit `49ee6da` before it was changed, and each now has a test that fails there. Most needed a
decision, because the exact behaviour of Linux was out of reach or was not what a job of several days wants. Unless figures are
given, the options that lost were reasoned about and not built.

## A child's process id

A forked child is [played by the thread that forked it](fork-without-forking.md) until it calls `execve`, and only then did a real
process come to exist. A child that had called `getpid` before that kept a made-up id. Its parent could `kill` and `wait` for it, but
`/proc`, a shell and the child's own new program all knew another number.

1. **Translate the id in more places.** That could cure `/proc`, but not the other programs, which run natively.
2. **Reserve a process only when the child asks for its id.** The id would change in the middle of the child's life, in three tables.
3. **Reserve a process that shares the launcher's descriptors.** It must stop sharing them before it can renumber them for `execve`.
   If that call then fails, as it does at each step of a search of `PATH`, the process cannot see descriptors that were opened later.
4. **Reserve a process at every `fork`, and send it its program and descriptors over a socket.** It can try any number of times.

We built the fourth. A child now has one id throughout, and the code that translated ids is gone. The price is a real `fork` of the
launcher for children that never run a program. These are milliseconds for each child, from three runs of 200 children on four local
nodes, old and new in turn, on half of a shared host that was very busy:

| The child | Before | After |
|---|--:|--:|
| Runs `/bin/true` | 4.8, 2.6, 2.5 | 3.7, 2.9, 3.4 |
| Exits at once | 2.0, 0.6, 0.7 | 2.0, 1.6, 5.1 |

That would matter only to a program that forks thousands of times.

## A child that waits for its parent

The parent is stopped while its forked child runs. A child that waited for ever was caught by a limit of 20 seconds. One that waited
with a time-out gave up sooner, and so reported a failure, or left its parent waiting for ever for a reply. Linux could in principle
schedule the two like that, but no program expects it.

A shorter limit would not help, since any time-out can be shorter still, and it would halt slow but harmless children such as a shell's
`$(a | b)`. So we look at how a wait ends. If a forked child's wait for a descriptor, a signal or a futex that is shared between
processes runs out of time, the job halts and names the limit. A time-out of zero, and a private futex, are let through: the parent
could not have been relied on to end those. A sleep or an expired timer is as often a plain delay, so it gets a warning only.

This halts one kind of child that was right before: one that times out on a descriptor which its parent would never have written to.
We cannot tell it from the other kind, and a halt is better than a wrong answer. A child that spins on the clock is still not noticed.

The limit of 20 seconds used to end the job as if the program had exited with status 125, which discarded its checkpoints. It is now a halt.

A program can also wait for ever after any other refusal. We cannot know what it is waiting for, so we do not halt it. If it has been
refused something and is later idle for 35 seconds, a warning repeats the refusal.

## Timers

Timers expire on a thread of the launcher, which can be late. A program that slept past a timer and then asked for its pending signals
found none in 47 of 500 tries. Now every call that looks at signals first expires the timers that are due. A handler can still run a
little after a sleep that ended just past its timer; to prevent that, every thread would have to know every timer's deadline.

Our first test of this used a fixed timer of 1 ms, and passed on the old code. The launcher's thread is reliably late only for timers
that are shorter than its smallest step of 100 microseconds, so the test now tries a hundred lengths.

An ignored signal also reset its timer's overrun count. Linux does not queue an ignored signal unless it is blocked, but the launcher
does not know the masks. It does know whether a thread has looked at a signal and left it, which shows that it was blocked. Only such a
signal now sets the count.

## NUMA

The system calls described one NUMA node and `/sys` described none, so libnuma counted zero. We could have shown a NUMA node for each
machine, but programs would then bind threads and memory to them, and we ignore both requests. `/sys` now shows one.

## The work is in a child

Behind `time`, `timeout` or `bash -c`, only the wrapper is spread, and the real program runs natively as its child. A list of known
wrappers would miss the next one. Following every child with `ptrace`, as `--binary` does, would spread `gzip` too. Instead, while a
child is running, the launcher adds up the CPU time of all descendants from `/proc` once a second. When that exceeds one second and ten
times the program's own, a warning names the busiest binary. The factor keeps it quiet for a program that reads through `gzip`. The report
is stricter, and gives no estimate if the children used more than the program.

## An error in a mapped file

When a mapped file could not be read, the error was dropped and the program got `SIGBUS`. Linux does that too. But here a fatal signal is
the program's own end, which discards its checkpoints, and a passing error of a network file system should not cost days. The job now
halts and names the error, so that it can be resumed. Reading beyond the end of a file still gives `SIGBUS`.

## The host's limit on threads

Each guest thread takes a host thread and two timers. When a node could not get them, the whole job halted, where Linux fails `clone`
with `EAGAIN`. The plain cure is to pass the node's failure back to `clone`. But that costs a round trip for every thread, a thread that
is migrating has no call to fail, and at the very limit the runtime could not start its own threads either.

So each node reports three quarters of what `ulimit -u`, `ulimit -i` and its cgroup allow, and `clone` fails beyond the smallest of
those, with a warning. The smallest counts because all threads may be gathered on one node. This refuses some threads that would have
fitted. If the user's other processes take more than the remaining quarter, the job still halts, and now names the limit to raise.
