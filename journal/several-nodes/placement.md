# Automatic placement

The controller described here has since been replaced by [one rule](one-rule-for-placement.md).

## The problem

With threads dealt round the nodes, most real assemblers ran tens to hundreds of times slower than on one machine, and a
few phases ran faster. Nothing about a program says which is which, and one program has both kinds. So the runtime has to
find out by trying, and the trying must be cheap.

"Quiet machine" below is a 32-core AMD EPYC virtual machine, as four nodes of 8 cores. "Small" is four nodes of 2 cores and
8 threads, on a Xeon that was heavily shared. Every figure is from one run.

## What to measure

| Signal | Verdict |
|---|---|
| Instructions retired | Reasoned only. Many virtual machines have no counters, and a spin retires instructions too |
| Faults a second, against a threshold | Reasoned only. The rate that is too many depends on the link and on how many threads overlap their waits, and a page that all threads fight over gives *few* faults |
| CPU time | Counts spinning and the runtime's own work. Gathered SOAPdenovo2 with 32 threads kept 8 cores busy, and most samples found no progress |
| **CPU time, sampled** | Kept |

A CPU-time timer interrupts each thread at the kernel's tick. The time since the last interruption is *useful* unless
the registers are as they were when the thread was let go, or there is a `PAUSE` beside the instruction. The first test
catches both a plain spin and time in the kernel, with no clock read on the path of a trap. Its cost was below the noise
(5.9 and 6.5 CPU-seconds without, 6.0 and 6.3 with). A spin that counts and has no `PAUSE` passes for work.

There is no measured baseline to go stale: what the job would do if gathered is taken to be its CPU time plus its stalled
threads, up to one node's cores.

## When to give up

The first copies of a table look just like thrashing, for a while. Each node remembers the pages that it has fetched in
the last two seconds, and time lost to fetching one *again* counts eight times as much. A trial that thrashes costs 0.1
to 0.4 s, and one that only streams up to about a second.

Wrong guesses, in order:

- **That a thrashing phase shows mostly repeats.** Scatter over a large table does not: MEGAHIT's `read2sdbg` showed 11 to
  34%. So a trial that has only first copies must end too, just later.
- **That only the first waiter matters.** Threads that share one fetch must not count as repeats of each other, but my
  first rule for that counted all but one of a bouncing page's waiters as cold. They now share the first one's verdict.
- **That a retry could wait until the debt was paid.** The stand-in's correction (small, 256 threads, slow link) was given
  up 1.1 s into its warm-up, and then ran gathered for 28 s of the job's 41. A misjudged good phase costs far more than a
  retried bad one. Retries may now run into debt, a few repeats count for little, and both the patience and the debt grow
  with how much faster the job might run.
- **That any gain could clear a record.** A trial's first tick always looks good, since no thread has left yet. So `pigz`
  was forgiven every time, and tried once a second. A gain must now add up to 0.3 s.
- **That the stand-in's correction was a safe example of a good phase.** The controller kept gathering it, and was right:
  spread, it took 114 s against the whole job's 27. See cause 2 in [hot-pages.md](hot-pages.md).

Failures are charged to the kilobytes of code where threads were found, and not to the job. So a new phase is tried at
once, and a phase that comes round again remembers its record, with no need to detect a boundary.

## Gathering made spinning worse

A gathered program still sees the whole cluster's CPUs. libgomp, told of 32, spins for milliseconds at each barrier, on
the 8 cores that the last threads need. On one node it sees 8 and sleeps instead.

| `megahit_core assemble` | One node | Yield when a tick finds a `PAUSE` (`bce439c`) | **And then look every 50 us** |
|---|--:|--:|--:|
| Small | 3.1 s | 14.0 s | 3.5 s |
| Quiet machine, 32 threads | 11.2 s, beside three other jobs | 21.1 s | 5.8 s |

## A heap that does not fit one node

Small, with `--memory-per-node` at about half of the heap. The first two ran side by side on different cores.

| Threads are gathered on | `read2sdbg` | Stand-in, `lean` | `bwa mem` |
|---|--:|--:|--:|
| As many nodes as the heap needs (`86c414a`) | over 50 s | 15.6 s | over 50 s |
| One node, which pages to the others | 30.6 s | 13.0 s | 16.2 s |
| **The same, and spreading is judged against the measured speed of paging** | 32.6 s | 8.0 s | 12.9 s |

I expected the first to win. But a phase that thrashes on four nodes thrashes on two, while paging moves only cold pages.
The weak case is a heap many times one node's memory that is written at random, which I did not measure.

## Where it stood before scouts

Quiet machine, 32 threads, seconds, just before that last fix about first ticks. The one-node runs of real programs ran four
at a time, each on its own 8 cores.

| | One node | `auto` | `auto`, slow link | `spread` | What it did |
|---|--:|--:|--:|--:|---|
| Stand-in, `larkspur`, 60 kb | | 11.2 | 12.7 | 10.9 | Spread at 0.3 s. Natively on all 32 cores, 8.0 |
| The same, 1,024 threads | | 23.8 | 33.9 | 27.3 | Spread at 0.8 s; 10 to 17 cores useful, the rest on pages that bounce |
| Stand-in, `lean` | 3.4 | 5.0 | 7.1 | | Three or four trials, none worth its cost |
| `xz` | 33.9 | 13.0 | | | Spread at 1.2 s |
| `zstd` | 25.9 | 19.4 | | | Spread; this input has only ten jobs |
| `bwa mem` | 7.3 | 7.2 | | | Gathered, because its pages bounce. An earlier `spread` run passed 45 s |
| `pigz` | 8.0 | 8.7 | | | Gathered |
| `wtpoa-cns` | 14.7 | 16.4 | | | Gathered after seven trials |
| `minimap2` | 10.6 | 12.1 | 12.4 | | Mapping ended while the index was still being copied |
| `bcalm` | 30.1 | 33.2 | over 35 | | Gathered |
| SKESA | 19.6 | 26.7 | 33.2 | | Gathered after six trials, which lost 1.3 s |

So the aim of at most 1.15 times one node is **missed** by SKESA and by runs of a few seconds. It is not shown for the
rest: these inputs are small, each is one run, and in a small sweep of all seventeen workloads several more were over it.

- Trials may lose about 2.5 s, and one trial more, before the 4% share limits them. That suits a run of a minute.
- Most of SKESA's loss is not in its trials. A gathered job still asks homes on other nodes about every discard and first
  touch, and the allocator's arenas that were made during a trial keep their authority there. I did not measure how the
  loss divides. The next idea is to let a node blank pages that it alone holds, with no message.
- Gathering is all or nothing. Nothing yet keeps threads that share pages together while a job is spread, or uses only
  some of the nodes.

[gathered-jobs.md](gathered-jobs.md) has what was done about the first two.

## Testing

The controller is a pure function of samples, and is tested on made-up programs. A guest in
`crates/tessellate/tests/cli` stays in each of its phases until it sees itself placed rightly, so a busy host makes that
test slower and not wrong. `--placement restless` gathers and spreads eight times a second, and runs under the memory
tester and the litmus tests. Eight trials of the fault campaign, edited by hand to use it, passed with 48 faults.

## A long phase behind old debts

On six real machines (8 cores each, 1 ms, about 100 MB/s), two failed trials in the stand-in's first six seconds left a
debt that took until second 75 to pay, at 4% of the run time. All that while its correction phase, which scales, ran on one
node. Now a phase that lasts may stake a tenth of what it might have won so far, both on trying and on warming up. At
depth 60 with 256 threads the job went from over 92 s to 43.4 s, and was spread at second 16. One run each.
