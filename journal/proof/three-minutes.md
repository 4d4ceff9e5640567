# An answer in three minutes

## The problem

`.ci/run` takes about 25 minutes on 32 cores. It was the only command that said whether a change was sound, so each developer chose tests by hand from the table in `CONTRIBUTING.md`.

## The options

| Option | Why, or why not |
|---|---|
| Pack the whole gate more tightly | At [the measured rates](a-steady-gate.md#where-the-time-went), the 1,450 cases need over 4,000 processor-seconds. That is two minutes of 32 full cores before any build, and starved cases neither race nor keep time |
| Shorten or merge cases | The 99 longest take 2,997 s, but a shorter wait for a fault or for one of the product's timers tests something else, and saves little processor time |
| Record which files each case runs | It needs an instrumented build and a full run, and nearly every case runs the launcher, the origin and a worker. Not tried |
| **Choose by path and by harm, within a budget** | Chosen. The table of groups in `tests/bugs/README.md` was such a map already, and `tools/check` reads that very table |

Code that no group names takes every group. So a stale table costs time, or leaves a case to CI, and never gives a new crate no cases at all.

## What status 0 means

All that ran has passed, and nothing that failed before is still failing. CI still runs everything.

- **Nothing is cut short at the deadline.** Ending what still runs would keep the time exactly, but a hang would then pass for a test that was left. A test starts only if its seconds fit, and then runs to its end, or fails after 15 minutes.
- **Last failures run whatever the budget and the paths.** Otherwise a second run could pass by leaving out what the first had found. A skip clears no failure.
- **The tests get a third of the budget at least,** or a cold build would give 0 with no test run.
- **Open cases are left out.** No result of theirs is a failure, and some spin or fill the memory. One that has just left `open.txt` counts as changed.
- `scripts/test-bugs --only` judges each case, so the rule for a skip is written once.

## Cores and seconds

Each test gets the cores that the gate gives it: four for a test of the command or a busy case, and four for every three of the other cases. A guest on one node gets one.
So a smaller machine runs fewer, and none more slowly. Tests start strictly in order, since filling gaps with small ones would starve those that need four cores.

A case's seconds are in `index.txt`. What a machine has measured itself is in `target/check`, and wins. With no figure, 10 s are assumed.

The build is the gate's own, of the whole workspace with its tests. Building only the changed crates would compile less, but cargo then unifies features differently for each choice of crates, and compiles their dependencies again.

## What was measured

On four cores of a busy host, with the build up to date, one run each. **It has not been timed on 32 cores, nor with a build inside the budget.** The gate's whole build took 58 and 94 s there, for the programs and for the tests, so a change to `types` may overrun.

| Change | Budget, s | Took, s | Passed | Skipped | Left to CI |
|---|--:|--:|--:|--:|--:|
| `record`, one guest and one case | 90 | 82 | 51 | 0 | 315 |
| `streams`, without root | 150 | 145 | 270 | 6 | 35 |

**With a build, three cores are too few.** For a change of 50 lines to `doctor` and the command, on a busy host, it took 455 s and 1,047 processor-seconds, passed 12 tests and left 1,980 to CI.
The build and the lints took 350 s of that, since `launcher` depends on `doctor`. One edited test made all of its folder count as changed, and those ran in the order of their names, so the edited one was not reached.

Choosing takes about a second. A case that was broken on purpose gave status 1, and did so again with no changed path and a budget of 0.

**A wrong guess:** we first put every changed test before the changed cases. But one guest is 66 tests, in its modes and linkages, and in the first run they left no time for the case. Cases now go first.

## The slow lane

The index had two columns of groups, and `@memory` matched either. So 198 cases were given four cores each, where 130 were meant. Nothing else read the first column, and it is gone.
