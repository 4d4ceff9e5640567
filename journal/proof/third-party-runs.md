# The runs of other people's tests

[The manual](../../docs/third-party.md) has the latest run. These were made at several commits before 0.4.0, and [what they found](third-party-findings.md) has its own page.

`scripts/third-party` runs [programs that we did not write](../../tests/third-party/README.md), natively and in three
modes: on one node, spread over four, and spread with a thread moved every 2 ms and little memory
(`churn`). Each run may take 120 seconds.

| Suite | Cases | native | one-node | spread | churn |
|---|--:|--:|--:|--:|--:|
| glibc 2.36 | 368 | 342 | | 328 | |
| stress-ng | 24 | 24 | 22 | 21 | 22 |
| CPython 3.11 | 15 | 15 | 14 | 10 | 0 |
| sysbench | 4 | 4 | 4 | 4 | 4 |
| par2 | 1 | 1 | 1 | 1 | 1 |

No run that succeeded gave an answer other than Linux's. Every failure is explained below.

glibc's tests were run again once forked children and sockets worked, but only spread, and with a limit of 60 s. Before that, 306 passed on one node and 303 in the other two modes. `tst-audit-threads` and `tst-cond20` missed the shorter limit, and were not given longer. The other rows are older.
**Six of the passes met a refusal**, and may have skipped something: `tst-default-attr` wants a real-time policy, four of the `tst-cancel` tests a System V message queue, and `tst-mutex4` ends without waiting for its child.
stress-ng also tries many calls that are refused, and carries on; the report lists them.

`tst-mutex9`, `tst-cancel7` and `tst-cancelx7` pass when spread, though the table counts the last two as failures.

The cases ran 19 at a time on 10 cores of a busy machine (load average 60 to 130 on 32 cores), so the
times here are far worse than a quiet machine's, and which cases miss the limit varies. The table
was measured before checkpoints existed; [the last section](#with-checkpoints) has a run with them.

## Limits of the design

These fail in every mode. [The compatibility page](../../docs/compatibility.md) describes each limit.

| Limit | Cases | What happens |
|---|---|---|
| A forked child cannot take record locks | `tst-cancel16`, `tst-cancelx16`, `tst-flock2` | The job halts, and names the call |
| `RLIMIT_AS` was not enforced when these were run | `tst-basic7` | It maps one page at a time until one is refused |
| Credentials cannot change | `tst-setuid3`; stress-ng's `brk`, which drops capabilities | `setuid` is refused by name, which halts root's job; `capget` fails |
| No barrier across all cores | stress-ng's `membarrier` | It is told that none is supported |

Where a child gives up after a refusal, most of these tests leave its parent waiting. After 35 s a warning says so.

## Too slow

These run out of time but are not stuck. Each makes threads, or passes a lock between nodes, many
thousands of times and does little else. Longer runs used `--timeout`.

| Case | Misses 120 s in | Native | Evidence of progress |
|---|---|--:|---|
| stress-ng `memthrash` | spread | 1.1 s | Passes in 175 s |
| `tst-pthread-setuid-loop` | spread, churn | 15 s | Spread, passes in 474 s. In churn, 11,100 of its 20,000 threads in 12 minutes |
| `tst-robust-fork` | spread | 6 s | It forks 32,768 times, and passes in 582 s |
| `tst-stack4` | all | 8 s | On one node, passes in 127 s. Of its 6,000 threads: spread, 866 in 100 s; in churn, 1,470 in 12 minutes |
| `tst-create-detached` | spread, churn | 16 s | Of its 100,000 threads: spread, 11,400 in 100 s; in churn, 42,000 in 12 minutes |
| `tst-mutex10` | spread, churn | 54 s | Of its million iterations, 1,000 pass in 6-7 s and 10,000 in 58-68 s, in both modes |
| `test_threadedtempfile` | spread | 0.3 s | Passes in 579 s |
| `ThreadPoolExecutorTest` | spread | 9 s | On one node, passes in 24 s. Spread, three of its tests pass in 120 s |
| `test_queue` | spread | 9 s | 21 of its tests pass in 120 s, and 48 in 1,000 s |
| `test_threaded_import` | spread | | 4 of its tests pass in 120 s, and 5 in 1,000 s. It switches threads every 10 µs; one round of 20 threads takes 63 s |
| All of Python | churn | | See below |

Threads were counted by the ids that `tessellate status` shows. The cases that never reached their
end under spreading pass on one node, so their verdicts when spread are unknown.

**Python in `churn` does not get as far as its tests.** A thread that moves every 2 ms takes about nine
faults at each stop, and the interpreter writes to far more pages than that. `python3 -c 'print(1)'`
finishes, in 356 s and 140,522 moves. With `--migrate-every 200ms --timeout 300`, eight of the ten
modules tried pass. `test_threading_local` had passed 16 tests at the limit. `BarrierTests` failed
one test ([see below](#tests-that-assume-speed)) and reached the limit after printing its verdict. Python is
slow to exit under migration: on a quieter machine all 11 tests passed in 9 s, and exiting took 15 s more.

## Tests that assume speed

- **`EventTests.test_set_and_clear`** fails when spread. Its threads wait one second for an event. In
  twelve timed runs, every thread that gave up had waited its full second, and had begun to wait more
  than a second before `set` returned. So these are real time-outs.
- **`BarrierTests.test_timeout`** failed with `--migrate-every 200ms`. One thread sleeps for a second, and
  the others must start a half-second wait, time out and break the barrier before it wakes. A copy
  that timed every lock failed in 5 of 128 rounds, all with eight jobs sharing one core. Of its 512
  waits, none timed out early, none timed out after being released in time, and none was ended by a
  release that came after its deadline (to 10 ms). The threads took over half a second to reach the
  wait and act on it, so no time-out or wake-up was lost.
- **`test_thread.test__count`** passed in the table's run, and failed when spread in an earlier one.
  It takes a callback as proof that a thread is gone, but Python runs the callback before it lowers the count.
  With the test's sleeps removed it fails on plain Linux too, once in 3,000 runs.

## The Linux Test Project's POSIX tests

These were run by hand, and no script of ours fetches or builds them. They are the conformance tests of the open POSIX suite (commit 695827725) for threads, semaphores, signals, clocks, timers and
mappings: the directories `pthread_*`, `sem_*`, `sig*`, `raise`, `kill`, `clock*`, `nanosleep`, `timer_*`, `mmap` and `munmap`. They were run as an ordinary user, with
`--nodes 2 --placement spread --memory-per-node 256M`.

Of the 1,211 that build, 1,170 pass natively, and **1,167 of those pass here**, in the last run. None of the three hangs. Before forked children, `SIGSTOP` and CPU timers, 1,064 passed.

| Test | What happens |
|---|---|
| `clock_getcpuclockid/1-2` | Another process's CPU clock is refused by name |
| `pthread_cond_init/4-1`, `pthread_mutex_init/5-1` | They lower `RLIMIT_AS`, and allocate until they are refused. The job halts, since our allocator's heaps pass that limit |

Twelve of the passes met a refusal or a warning, seven of them for a real-time policy. `mmap/24-1` passes for the wrong reason: it maps one file until it is refused, and here the second mapping is.

**`sigwait/6-1` passed in two of three such runs, and often hangs when it is spread**, through a race of its own: its threads add to a counter without a lock, and it waits for the sum. That is far
more likely to lose an addition between nodes than between cores. It passed 21 of 60 runs spread, 60 of 60 with the default placement, and 60 of 60 spread once the addition was made atomic.

## Not compared

Of glibc's tests, 22 need the library's internals and do not build against the installed one. The two
`tst-pthread-gdb-attach` need its build tree. `tst-pthread-timedlock-lockloop` did not end natively.

## With checkpoints

glibc's tests were run again with checkpoints at their default (one-node and churn), under which
few last long enough to take one. They were also run spread with a checkpoint every 100 ms,
as were stress-ng, sysbench and par2. The limit was 30 s.

The only new failures were time-outs. The eight in the spread run (`tst-audit-threads`, `tst-cond20`,
`tst-cond21`, `tst-rwlock9`, `tst-rwlock11`, `tst-rwlock18`, `tst-signal3` and stress-ng's `malloc`) all
passed with a longer limit, in 61 to 118 s. The others were not given longer, and Python was not rerun.

## After a resume or an adoption

With a limit of 60 s, 332 of the 343 glibc tests that passed natively pass after a resume, and 333 of 342 after an adoption.
The rest are among the limits and the slow cases above, but for `tst-cond25`. That missed the limit after a resume, on busy cores.
