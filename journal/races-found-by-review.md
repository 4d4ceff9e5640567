# Races found by review

The protocols are model-checked, but the code that strings their steps into a system call is not. It was read with one
question: what if another thread, or a migration, comes between these two lines? Each suspicion became a guest, which was
run before any fix, on a shared machine. All the earlier guests had passed.

| Suspicion | Guest | Before the fix |
|---|---|---|
| A write to a file discards addresses that were just unmapped and reused | `map_file_races discard` | Unrelated memory was zeroed, in 4 of 4 runs |
| A read of a file saves from a mapping that has gone | `map_file_races save` | `pread` gave `EFAULT`, in 4 of 4 |
| A fault fills neighbouring pages with bytes from before a write | `map_file_races fill` | A stale load in 13 of 16; in 5 of 20 with only the two above fixed |
| News of a `pthread_kill` overtakes its poke | `signal_order` | The handler ran late, in 2 of 4 |
| A requeued waiter migrates, and waits on its first word again | `futex_requeued` | A hang, in 2 of 2 |
| `mremap` needs room for two copies | `mremap_large` | Out of memory with 9 MiB on nodes of 16 MiB, in 2 of 2 |
| An exiting thread clears its id after `execve` has loaded another program | A test of the origin's table | Not provoked in a real job |

The first version of `fill` passed, and nearly cleared a guilty suspect: each thread looked at its page after every write,
which fetched the page before a stale fill could land. It fails only if some writes go unread.

## Shared mappings of files take turns

A call on a mapped file lists the mappings and then works on their addresses. Nothing kept the list true meanwhile. Checking
again afterwards is too late for a discard, and holding the addresses at their authorities needs a new protocol state; both
were only reasoned about. Instead such work, and every change to a shared mapping of a file, takes a job-wide turn at the
origin. That is two more round trips, and only for programs that map files shared.

Faults take no turn. A write instead discards a read-only mapping's whole extent, which waits for any fault that has a page
pinned there, and then the written pages again.

A write that the origin began before the file was first mapped shared takes no turn, so the mapping could miss it. Now the
origin notes which file each thread is changing, and a shared `mmap` waits for those changes to end. It does not wait for a
`sendfile` from a stream, which may never end.

## A sender waits for its receiver

Asking the origin at every unblocking would cost each `pthread_create` a round trip. Signals between threads are rarer, so
the sender pays: it returns once the receiver has asked for its signals.

## A waiter between queues

A migrating or checkpointed waiter is briefly in no queue. Mostly that is harmless: the wait simply counts as having begun
later, a wake in the gap truthfully reports that it found nobody, and no program could have known that the waiter was
already asleep. A program that guesses so from the clock, and wakes once without changing the word, can hang; so it can on
Linux, after `SIGSTOP` and `SIGCONT`.

A requeue's count is different, because it is proof. So a waiter that had been requeued returns as if woken, which
futex(2) allows. Doing that for every waiter was rejected: the program that guesses from the clock would then run on early,
and a wrong answer is worse than a hang.
