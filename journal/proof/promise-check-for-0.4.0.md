# The check of every promise, for 0.4.0

## The problem

The last run of `tools/promises/check` had exercised 54 of 138 promises, and had no unattended trial. It had three gaps:

- Faults were dealt at random, and a trial dropped those that it had no time for.
- The guests' heaps were too small for kept pages, quiet pages, turns or excerpts. So no record had those at work.
- The record bore on promises, such as `resume` or `visits`, that the judge did not count.

## What was tried

| Option | Outcome |
|---|---|
| More random trials | 25 unattended ones met 29 kinds of fault in 34 minutes of trials' time. No number of them earns the mechanisms |
| Forcing each mechanism | It shows the protocol, but not the states that the default policies reach. It is kept for small heaps' kept pages, and for one assembly in six |
| A tour with a trial for each fault, and a guest with an assembler's phases | 216 trials met all 133 kinds in 35 minutes, five at a time on six cores. **Chosen** |
| All 1,553 cases beside it | They take four hours of cases' time, and CI runs them. The list cites 112, and those are run |

`scripts/campaign-every-promise` runs the tour, the night's scenarios and those cases, and gives a verdict on each promise. The list has 16 new rows for what 0.4.0 adds.
On 29 cores it took 12.5 minutes.

## The runs

A model that wrote none of the product made them, on six cores of a host whose load was two to ten for each core.

| At | Run | Seed | Trials | Faults | Outcome |
|---|---|--:|--:|--:|---|
| ba45cdd8 | `--unattended` | 410001 | 25 | 56 | One job was refused at its requeue (1) |
| ba45cdd8 | The tour, before it had upgrades | 410003 | 216 | 591 | 211 held. One was refused (1), three met faults of the check (2, 3), and one's recorder was killed from outside |
| ba45cdd8 | Upgrades from each of four releases, half with 25 kills | 11 | 8 | 24 | All held |
| ba45cdd8 | The night's scenarios | | 20 | | All held |
| 22c15895 | The cited cases | | 112 | | 110 held, and two are known limits |
| Drafts of the changes to copies, collectors and recovery | Assemblies on three to eight nodes; small guests that keep all pages | 501 to 504 | 58 | 413 | Every answer was right. One recovery was late (4) |
| de9386f2 | Hung, dead and spoiling drives on three nodes | 505 | 16 | 34 | All held |
| 91a785ef | The whole script, cut to 14 minutes, two scenarios and 16 cases | 410004 | 41 | 117 | All held. One case lacked its four cores |

No trial gave a wrong answer or lost confirmed work.

1. A job that had removed an input was refused after its own later change to that directory. 2ba69cab mends it, but for the moments that `open.txt` names.
2. Two plans had options but no interval. The check then awaited two commits of `auto` in 120 s, and those are rightly a minute apart. Such plans now have an interval, and the limit is the same.
3. A `join` displaced a node that was used only because it was needed. So a fault that is promised for three nodes struck two. The check now joins that node again.
   The trial also showed that **two machines, of which one has a dead disk, cannot take a third**, since `join` wants a checkpoint first. And the displaced node's rest grew from 4 to 16 minutes, with no new failure.
4. It took 10.1 s of the 10 that are promised, with eight nodes on six cores. A lost daemon's lease took 7 of them. So that promise has little slack.

Reading the change that halts a job for a child's full quota gave one wrong answer, `short-read-into-a-mapping-hides-a-childs-full-quota`, and one needless halt, for a copy from `/sys`. 57b549dd mends both.

### Were the mechanisms at work?

These are the counts of the tour at ba45cdd8. A default trial has no option but the memory limit that its workload needs.

| | All trials | Default trials |
|---|--:|--:|
| Kept pages and copies | 17 GB | 8.8 GB |
| Pages that went ahead | 9.6 GB | 9.4 GB |
| Turns | 2,700 | 695 |
| Excerpts | 77,292 | 18 |
| Visits; stays | 1,070,409; 18,902 | 63,064; 4,269 |
| Split pages | 10,823 | 163 |
| Lent lines | 2,697,555 | 144,000, in the assemblies that fit no node |
| Changes of placement | 862 | 421 |

The default placement gathers the guest's bins, so nearly all excerpts are from trials that are told to spread.

## After the last fixes

The whole script ran once on a release build of d5a6939c, with seed 428625, on 29 cores at a load of about 50. **No promise was broken,** and it found no new bug.

| Part | Outcome |
|---|---|
| The tour | All 224 trials held, with 579 faults of all 135 kinds, 734 confirmed checkpoints and 23 halts. 222 jobs finished. Two lost both copies, to faults that are meant to do that |
| The night's scenarios | All 20 held |
| The cited cases | 110 of 112 held |
| The 154 promises | 87 held in a record, and 49 in a case. Two are known limits, and 16 were not exercised |

The two cases that failed are those limits, and are in `limits.txt`. In `threads-on-one-node-have-no-global-order`, a node's threads share real cores, and so have x86's order.
In `failed-adoption-ends-the-program-at-a-late-reset`, a call cannot be told both its count and its error.
The script does not run the open bugs of `open.txt`. So a promise that one of them cites, such as `no-hang`, held only apart from that bug.

The tour had 32,966 stays, 1,112,650 visits, 2,566 turns, 103,715 excerpts and 8.6 GB of kept pages.

The last change keeps threads that spin for a lock at its host, and no guest of the tour has a lock that spins with `PAUSE`. Reading the change showed no way to a wrong answer or a hang.
Four more runs had 12 threads on four nodes count under `omp critical`, with 300,000 spins, or under a `pthread_spinlock_t`. Each lost node 0 or node 2 after 6 s, and all counts were right.
Only the two with OpenMP had stays, 1,841 and 2,770. Nothing counts whether those spun.

## What no record or case exercises

| Promise | Its standing test |
|---|---|
| `one-owner` | The simulator and the model checker |
| `no-ping-pong` | `cli/hot_pages.rs` |
| `sharded`, `overnight` | None at the brief's rate or size |
| `cpu-features` | `crates/sys/tests/cpu.rs`, but not in a whole job |
| `one-machine`, `container`, `interface`, `afresh`, `queue` | `cli/launching` |
| `doctor`, `wire`, `crash-told`, `gathered-threads` | `cli/doctor.rs`, `cli/strangers.rs`, `cli/debugging.rs`, `cli/turnover.rs` |
| `default-wait` | None has the hour |
| `upgrade-files` | None |

## A wrong guess

The guest's bins grew to 1 GB with 200 threads, where glibc had 42 MB. That looked like a leak in the relays of frees. But 0.3.0 grows too, and the growth slows: 24 threads had 55, 86 and 131 MiB after 10, 40 and 120 rounds.
It seems to be the "few MiB" that each thread may take, though no run went on until it stopped. With 128 threads, 150 MiB of blocks took 306 to 355 MiB before and after the changes, and one run in eight, at 91a785ef, did not fit in 384.

## Next steps

- Let `join` go ahead when the lack of a second store is why no checkpoint can be taken.
- Find whether teams that are made anew, and whose blocks others free, reach a bound.
- Give `upgrade-files` a case, and `--stats` counts of dealt ids and quiet pages. The check infers the latter from `status`.
- Give the tour a guest whose lock spins for long, and a test to the 250 ms that a stay may spin.
