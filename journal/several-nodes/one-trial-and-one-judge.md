# One trial, one measure of progress, and one judge of guesses

**The problem.** Ten mechanisms each had a stake, term, ban or back-off of their own, and six guessers went round `prefetch/accuracy.rs`.
Few counted what it costs to enter and to leave: [trying without two slow machines](../scale/where-the-time-goes.md) took 135 s of 688.
The aim was to write each part once and to move its users without tuning them. No gain in speed was expected, and none is claimed.

## What there is

| Part | Its rule | Users |
|---|---|---|
| `Trial` | Bears a warm-up, compares with a baseline, and rests for 33 times its loss, with the way in and back. It is void once its `Setting` changes | The search for a width; doing without a slow node |
| `Rest` | A multiple of the loss, which no limit shortens, or more after a relapse | `Trial`; huge frames; roaming; visits' bans; summonses; splits; lines' bans |
| `Progress` | Counted steps if both sides have them, and otherwise useful CPU time | `Trial`; placement's gauge; lines, which alone count steps |
| `Cost` | The link, CPU time and shootdowns give the accuracy that a guess needs | Widening; running ahead; `admits` |
| `Predictor::admits` | A guesser names a batch and its cost. One page is watched, and the guesser stands down while those are missed anyway | Pointers; gleaning |

Huge frames, roaming, visits, summonses, splits, placement's gauge and the guesses' thresholds do the same arithmetic as before. These differ:

- **Lines.** A later ban is twice the last or 32 times its own loss, and not that loss doubled for each earlier ban. Doubling ends at ten minutes.
- **Width.** A failure that lost over 2.4 s rests for longer than the former 80 s.
- **A slow node.** A lost trial spares that node for 33 times its cost, if that is over the former hour. At `b44c74d9` it put off the trials of all nodes. We took that out: a node that then slowed the job could stay for hours, against the promise `slow-node`.
- **Pointers and gleaning** can be stopped.

## Options

These were weighed by arithmetic, and not built.

- **One type for all ten.** Seven have no baseline to compare with, or compare in another way. They would have had to make one up. So `Rest` is a part of its own.
- **A lock that lets one trial run at a time.** Placement's trial lasts for as long as a job is spread, so nothing else would ever be tried. A count of others' changes lets trials nest.
- **Holding back a guesser's pages to test them,** as for widening. A batch has up to 512 pages and its last ones are never used, so short lists would be distrusted though they save misses.
- **Watching every page of a batch.** The rate is averaged over 16, so 16 futile pages of 256 would stop a good guesser. One page for each batch gives the true share.
- **Resting after a won trial too,** until it has repaid its way in. That would have saved the second try of those 135 s. But a node that slows the job five times could then stay for as long as an hour.

## Counts

Two nodes of two cores, eight threads, and genomes of 400 kb, 2 Mb and 400 kb. The host's load was about 100, so times say nothing, and even counts vary several times over.
Each cell has the median and the range. All runs of a program gave the same output.

| | Runs | Misses, thousands | Pages sent, thousands | Layouts | Splits | Visits |
|---|--:|--:|--:|--:|--:|--:|
| racon, before | 7 | 8.8 (4.8 to 10.1) | 26 (23 to 31) | 3 (3 to 8) | 32 (11 to 64) | 2,304 (870 to 2,531) |
| after | 7 | 7.9 (6.6 to 10.6) | 25 (18 to 29) | 3 (1 to 6) | 45 (8 to 63) | 2,310 (1,404 to 2,348) |
| minimap2, before | 3 | 9.2 (7.4 to 12.2) | 56 (39 to 59) | 1 (1 to 14) | 42 (42 to 116) | 664 (495 to 1,398) |
| after | 3 | 6.2 (3.7 to 6.7) | 52 (37 to 53) | 2 (1 to 4) | 68 (59 to 96) | 528 (521 to 772) |
| hifiasm, before | 3 | 4.3 (3.5 to 12.9) | 38 (21 to 51) | 8 (8 to 10) | 14 (13 to 71) | 362 (344 to 1,697) |
| after | 3 | 6.0 (2.6 to 20.7) | 33 (18 to 75) | 10 (8 to 12) | 32 (9 to 106) | 842 (154 to 3,170) |

A probe logged the judge's answers in the first nine runs after the change: it admitted all 4,459 batches. So it changed nothing there, and **it does not stop hifiasm's harmful pointers**.
Their harm is a miss on *another* node, which this one cannot see. Two nodes are too few for a search of widths, which only the models test.
A node that was stopped for three quarters of the time was left out in one run, and taken back after 93 s in another whose pace fell anyway.

## Times

`5402a5d2` has this change, [the list of ways](ways-and-meeting-places.md), the moments, the links' classes and the four rules. It and `b4c7a0cb` ran in turn, three times each, on a quiet host of 32 AMD EPYC cores:
four nodes of 8 cores, a job directory, default options and new inputs. Every answer was the native one. None of these changes was meant to gain, and no loss shows. They were not timed apart, and hifiasm was not timed.

| Seconds | `b4c7a0cb` | `5402a5d2` |
|---|--:|--:|
| racon, 8 Mb | 27.2, 23.2, 23.2 | 22.5, 23.3, 22.4 |
| `minimap2 -c`, 20 Mb | 28.4, 24.7, 23.7 | 24.3, 25.2, 26.7 |
| SKESA, 1.5 Mb | 22.4, 23.3, 23.2 | 21.2, 23.0, 23.8 |
| The stand-in at depth 50, 1 Mb, 1,024 threads | 26.0, 27.7, 25.7 | 24.8, 26.6, 25.6 |

The host took 60 CPU-seconds from the first run of the old commit.

**Wrong guesses.** That the code would shrink: `policy` went from 9,953 lines to 10,500 with its tests, and from 355 constants to 361. The users' figures only moved into their rules,
and they will go only when the users share them, which is tuning. And racon's first three pairs all had more splits after the change. The next four showed that to be noise.

## What is not moved, and what each needs

| | Needs |
|---|---|
| Placement's own trial | `Trial` must be able to lose by a *stake*, a loss beyond its best lead, and to be charged after it has ended, as pages come back. A phase's clock is its age |
| Scouts | The same, and a verdict that is a forecast |
| Lines' and splits' verdicts | Lines measure their baseline again now and then. A split is judged by waits for one page, on each node |
| A setting for lines and slow nodes | Placement's count of layouts must reach their judges, in other processes. **Until then a change of layout can still sway both** |
| The 135 s | Both tries were judged to have won, so no rest would follow. They need a forecast of the way in, from the last checkpoint, and should begin only once the node has cost as much |
| A budget for all trials together | Each mechanism is bounded by itself, so their shares add up |
| The copier; lulls | The first pauses for a second and measures no loss. The second's rest moves as its lull is renewed |
| Steps for placement | A count of a program's work, such as tasks taken. CPU time flatters a spread job |
| Leaps | One call of `admits`, unless they are deleted |
| Strides | Misses on parts must reach `Predictor::on_fault` |
| Legacies; the working set | Their outcome shows on another node than the one that names the pages |
| Charging a guess for others' misses | Word from the node that lost the page |
