# What a gathered job pays for having other nodes

The controller described here has since been replaced by [one rule](one-rule-for-placement.md).

## The problem

A job that gains nothing from four nodes should take as long as on one. SKESA took 1.4 times as long, and 1.7 on the slow
link; the stand-in's `lean` 1.5 to 2 times ([placement.md](placement.md)). There were two suspects: messages that a gathered
job still sent, and failed trials.

"Small" is four nodes of 2 cores on a host whose load was 100 to 260, where the same run varied by half. Its counts can be
trusted, and its times hardly.

## The directory follows the threads

Three quarters of a gathered job's first touches and discards went to a home on another node.

| Option | Verdict |
|---|---|
| Claim fresh extents ahead in bulk, and blank sole copies locally | Reasoned only. Each new region still waits once, a discard must still ask about extents that the node does not hold, and other nodes lose their whole-extent first touch |
| A mapping's home is the node that made it | Reasoned only. All that is mapped before a job spreads would have one home for good |
| Untouched pages belong to their zone's authority | Reasoned only. Every distant first touch takes a third hop, through one node |
| **Homes leave their entries with node 0 while the job is gathered** | Kept |

The protocol assumes nothing about order or delay, so entries can move with their transfers under way, and whoever lacks them
forwards. A gathered job then runs as on one node, and a spread job as before. A change costs one message for each node and
4,096 entries. A heap that does not fit node 0 keeps its directory spread. `--no-custody` turns it off.

Small, slow link, 2 threads so that there are no trials, three runs each:

| Remote faults | `--no-custody` | Default |
|---|--:|--:|
| Stand-in, `lean` | 236 to 265 | 0 |
| SOAPdenovo2 | 179 to 216 | 0 |

**I had guessed that this was most of the loss, and it was not.** Any gain in time was lost in the noise, and a small SKESA
run with trials still had 12,275 remote faults of its earlier 14,133. Trials were the cost.

## Scouts

On the slow link each failed trial of SKESA lost 0.2 to 0.45 s, and each of `lean` 0.6 to 1.2 s. Nearly always *no* core was
useful by the end: the threads left on node 0 had finished their shares, or were stalled on pages that the others had taken.

| Option | Verdict |
|---|---|
| Sample sharing without moving anything | Reasoned only. One hot page among a million decides the matter, and a sample of pages misses it |
| Only be less patient (`--no-scouts`) | Failures lose about 0.2 s. In one run it gave up `xz` while that warmed up, and stayed gathered for 5.5 s of 10.5 |
| **Send one node's worth of threads to node 1 first** | Kept. Failures lose 0.02 to 0.14 s |

Node 0 keeps a thread for every core, so scouts that only wait cost nothing and can be left to warm up. The whole job follows
once they do well, or have done no harm for a while. Code that has gained before needs no scouts. In the small SKESA run, remote
faults fell from 12,275 to 3,141 and pages moved from 60,446 to 14,666. Small `lean` on the slow link took 7.7 to 8.8 s, against
7.5 to 10.2 with `--no-scouts`, 11.9 to 13.9 before all this, and 6.8 to 12.2 on one node.

The budget is now 3% of the run, and 0.3 s of debt for code that has never failed. A job that might be more than four times as
fast may stake much more, since there a good phase that is missed costs far more than a trial.

Wrong guesses:

- **That a tick's CPU time could measure the harm.** Its noise, counted only when it fell short, added up to a loss and recalled
  harmless scouts. Their harm is now judged by counting running threads.
- **That a trial could spend credit as it came in.** Then no trial is ever longer than the last, and a made-up phase with a 20 s
  warm-up was never spread. The wait now grows until each trial can afford more than the one before.
- **That little CPU time is the trial's fault.** On a starved host a good phase was given up again and again. A tick with useful
  threads on many cores now counts as neither won nor lost.
- **That doing no harm for 0.4 s was reason enough to spread.** For the real programs below, all six such trials failed. Scouts
  that neither work nor copy a table now wait four times as long. That came after the table.
  In one small run each it spared `minimap2` a trial and put off spreading `xz` by 0.4 s.

## Where it stands

A quiet 32-core AMD EPYC virtual machine, 32 threads, 8 cores a node, at `6ff64c1`. Seconds, **one run each**; other runs on that
machine have differed by 15%. Where marked, the output's checksum was the same in all three.

| | One node | Four | Four, slow link | Over one node |
|---|--:|--:|--:|---|
| SKESA (same) | 15.7 | 15.3 | 15.4 | 0.97, 0.98 |
| SOAPdenovo2 (same) | 15.1 | 15.8 | 15.6 | 1.05, 1.03 |
| `bcalm` | 13.3 | 13.4 | 14.5 | 1.01, 1.10 |
| ABySS | 5.8 | 6.7 | 6.5 | 1.15, 1.11 |
| `minimap2` (same) | 12.2 | 14.0 | 14.6 | 1.14, **1.19** |
| MEGAHIT `read2sdbg` (same) | 13.0 | 15.8 | 15.5 | **1.22, 1.19** |
| MEGAHIT `assemble` | 12.7 | 6.3 | 6.5 | 0.49, 0.51; I did not find out why one node was slow |
| Stand-in, `lean` (same) | 6.1 | 5.7 | 7.9 | 0.94, **1.30** |
| Stand-in, `larkspur` at depth 60 (same) | 12.7 | 9.8 | 10.2 | Spread from 1 s to the end of its correction |

So 1.15 is still **missed** by three of these, and the other eight real commands were not timed on the quiet machine.

- `lean` on the slow link moved 227,000 pages. A trial is charged for pages that it takes away only when they come back, and
  their price assumes 500 MB/s. The next idea is to measure the link, and book that debt as the pages leave.
- `read2sdbg` was scouting for only about 1.3 s, less than it lost. Either that is noise, or scouts have a cost that the
  controller cannot see, such as huge pages that they split. I did not measure which.
- With 16 nodes of one core sharing 8 cores, 256 threads and the slow link, the stand-in's failed trials lost 0.1 to 0.35 s each,
  against 1 to 2 s before, but its long phase was spread at 7.5 s and not at 4.1. One run each, on the loaded host.
