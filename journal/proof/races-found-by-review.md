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

## A second review: where the speed work meets the rest

Delegation, custody, sublets, clean pages, huge first touches, couriers, lines and the tree were written side by side, and then
read together for lock order and for what a cut, a fork, a migration or a change of mapping can come between. That found
nothing in the memory system. What it found was at the edges. The machine was shared, and heavily loaded.

| Suspicion | Test | Before the fix |
|---|---|---|
| The signal that stops a job also kills whoever writes its input, and the last checkpoint holds that false end | `no_checkpoint_holds_the_end_of_an_input_…` | A program that counts its input said 4 for 8 bytes, with status 0, after the `resume` that our own message suggested |
| The same, through a named pipe | The same test | 4 for 8, after simply running the command again |
| The wrapper of `malloc` rounds a size before it looks whether it is small | `allocator_sizes` | `malloc(SIZE_MAX)` gave a block of 4 KiB, in a thread that had made others |
| The launcher asks twice whether the head of a branch has ended, and the second answer to "out of reach" was "gone" | `a_daemon_that_was_out_of_reach_…` | It would not have waited for that lease. Not provoked in a real job |

**A stop trusts no pipe that has just ended.** Nothing tells a reader why its writer went. So if a pipe from outside ended, or a
named one was open, from a second before the signal onwards, no checkpoint is committed and an exit is not believed either.
Marking the checkpoint as doubtful instead was only reasoned about: it would replace an older one that may be good. A socket
that the launcher was given is not watched in this way.

**Tried, and found sound:**

- The wrappers, with C++ built as PIE, not PIE, `-fno-plt`, static, `-lmcheck` and `-fsanitize=undefined`; under `dlmopen` and
  `RTLD_DEEPBIND`; with jemalloc, mimalloc and `libc_malloc_debug` preloaded. That was glibc 2.36; a threaded test of every way
  to allocate and free also passes on 2.31, 2.41 and 2.43. `dladdr` finds no library for `malloc`. The address and leak
  sanitizers stop at their start, since they need addresses that we do not offer.
- Every guest with `--placement restless --delegation random` and a deep tree, with checkpoints and then with kills.
- One throwaway guest that mixes hot words, a large mapped file, growing heaps, `mremap`, `munmap` from another node, new threads
  and forks, in nine mixtures of those options with small budgets. Three of the runs lost 41 workers between them.

Waking a whole convoy is visible only as a spurious wake, which futex(2) tells every caller to expect.

**A test that killed too soon.** `lost_copies_are_made_again_before_the_next_loss` failed in 5 of 205 runs under load, each time
with an honest halt: it waited for new copies of the nodes' parts, and killed the next node before the job's files had theirs.
It now requires two copies of every segment, and passed 349 runs in 349.
