# Where a process's state lives

## The problem

Linux keeps signal actions, pending signals, timers and the list of threads in one place, under one
lock. Our threads are on many machines and move between them, at times every few milliseconds. Each
piece of state needs one owner, and the calls that programs make most must not cross the network.

A census of the fifteen real command lines (`strace -f`) said which those are. Every one calls
`rt_sigprocmask`, which glibc wraps round each thread's start and end, and SKESA makes 1,758
threads. Actions are set at start-up. Signals that are really delivered are rare.

## Options

Only the last was built. The others were reasoned about.

1. **Everything at the origin.** The simplest: it would know every mask and could pick a receiver as
   Linux does. But each `sigprocmask` becomes a round trip.
2. **Everything copied to each node.** Delivery is local, but `sigaction` becomes a broadcast with
   acknowledgements, and "one thread takes this signal" needs an arbiter all the same.
3. **Split by who changes it.** A mask and an alternate stack are changed only by their own thread,
   so they travel with it. The rest is one table at the origin.

With 3 the origin does not know who can take a signal. So it *pokes* a thread; the thread asks for a
signal that its mask allows, is told which others are left, and asks again when it unblocks one.

## What it costs

Microseconds a call, from a C loop, as the range of three runs. Four local nodes, `spread`, on a
32-core machine shared with other work (load average 34), so the round trips are noisy.

| Call | Native | Tessellate | Round trips to the origin |
|---|--:|--:|--:|
| `sigprocmask` | 0.1 | 1.3-1.9 | 0 |
| `clock_gettime` | under 0.1 | 1.3-1.4 | 0 |
| `sigaction` | 0.1-0.2 | 67-121 | 1 |
| `raise`, with a handler | 1.4-1.6 | 36-275 | 2 |
| `pthread_create` and `pthread_join` | 21-40 | 1,980-2,930 | 2, beside the page faults |

The `sigaction` row is about what option 1 would have charged for `sigprocmask`.

## Interrupted calls

A migration interrupts whatever the thread waits in. We wind `rip` back to the `syscall`
instruction and keep a relative time-out's deadline, and a transfer's count, in the thread.

Linux does much the same after a stop, and has a gap: a signal that comes after the winding back
runs its handler and then the call starts afresh. That is rare there. Here a thread spends a whole
network trip in that state at each move, and a `pause` would sleep through its signal. So a
wound-back thread counts as inside its call until it executes the instruction again, and its
temporary mask stays in force. The unit tests in `crates/linux/src/tests` hit this moment on purpose.

## Wrong guesses

- *Any thread that allows a signal may take it.* POSIX agrees, but programs count on Linux
  preferring the main thread: `alarm` must interrupt main's `read`. A thread arriving on a node asks
  for signals, so it would have stolen them. Now main has first refusal. Caught on paper.
- *A sender need not ask for a signal that it blocks.* When the sender was main, it never used its
  refusal, and threads in `sigwait` waited for ever. The `signal_wait` guest hung on its first run.
- *The thread that takes a fatal signal can end the job afterwards.* In `kill(getpid(), SIGTERM);
  exit(1)` the sender could get there first. The origin now ends the job as the signal is taken.
  Caught on paper.
- *`execve` must be refused while other threads live.* Pokes already reach a thread whatever it is
  doing, so telling the others to go took one more answer to the same question.

## What is still loose

`pthread_kill` returns once the poke has been sent, not once it has arrived. If its target learns
of it through memory first and unblocks the signal, the handler runs when the poke lands, which is
just after `sigprocmask` returns and not just before. Closing that would put a round trip in every
unblocking. `sigpending` and `sigwait` always ask the origin, and are exact.
