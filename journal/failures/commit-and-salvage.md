# Commit, fencing and salvage

## The problem

The job's record is the one authority, so with a record a commit is easy: store everything twice, then swap. The hard
requirement is the other one. If the record is lost, the stores alone must say what was last committed, or that they cannot
know; and the old launcher may not really be dead. Meanwhile the set of nodes changes with every failure.

## Who holds the mark

These were reasoned about, not built.

| Option | Trouble |
|---|---|
| Two machines | A salvage must then hear from all nodes but one |
| A majority | Two majorities may share one store, so one old disk hides a commit |
| **Every member** | A commit fails if any member does. But it would anyway: each saves its own pages |

With every member marked, any majority holds at least two witnesses. That fails across a change of nodes, so a salvage now [needs every store](without-the-undo-log.md#rebuilding-the-record).

## When the members change

A majority of the old members knows nothing of what the new ones commit. So an epoch begins by marking its checkpoint again,
on all of its members and on **half** of the former ones. Half meets every majority, and unlike a majority it lets a job on two nodes
lose one. That mark names both sets, because until the record is swapped a successor will mark only the old.

A mark points to a small copy of the record, not to the manifest. Otherwise each recovery would rewrite the manifest, and could
replace two good copies with one. A rebuilt record starts at the next million epochs, so that the lost one can never count up to
the same number.

The exit is committed in an epoch of its own that has no workers, so a node that dies just then is no special case. It is skipped when
no output is held, or the job has no record. Median of 15 runs of `run -n 4 echo hi` into a pipe, at a load average of 200 on 32 cores:

| | `never` | Default | `never`, with `--job-dir` | Default, with `--job-dir` |
|---|--:|--:|--:|--:|
| Milliseconds | 73 | 86 | 105 | 185 |

## What the checker found

`cargo run --release --bin recovery -- --large` runs the same `Leader`, `Salvage` and `Ledger` as the launcher and the stores. It tries
every order of events in ten scenarios (21.6 million states in all), and then random ones. There is no clock in it.

| Found by | What | Outcome |
|---|---|---|
| The first search | A swap that had timed out landed after the next one, and the record went back to a collected checkpoint | The real register's versions forbid that, but the rule did not. Now it does |
| Seed 15 | A checkpoint built on one that had failed, and a late sweep took the shared segment | The model's fault: workers never do so. But nothing said that they must not, so `commit` now asserts it |
| Seed 145,996 | A replaced launcher got its half from a stale store and a wiped one, although a third refused it | Any refusal now ends the epoch, whatever the count |
| Seed 15,012, once salvage itself was checked | A node missed a change of members, a second went back to an old disk, and the salvage could not reach the third | **Not mended, and we think that it cannot be** |

In that last case the salvage sees exactly what it would see if one node had died and nothing else had happened, and then it must
go on. Asking for one witness more would close it from three nodes up, but a job on three or four could then lose none together with
its record. So the limit is in `docs/failures.md`, a test shows it, and the random driver counts such runs apart: 4 in a million seeds. The
exhaustive search makes no exception, but none of its scenarios has all of those faults at once.

Four bugs can be seeded with `--bug`: no fences, counting marks that were not answered, no opening mark, and sweeping a failed
commit. Both drivers catch each. The second at first slipped through the search and 10,000 seeds, because a salvage was judged only
when someone later led from it.

## A wrong guess: a store is not its address

Rolls were first lists of `HOST:PORT`. Reading the code again showed two faults that the model cannot, since its stores have one name each.
Daemons that restart on other ports looked like strangers, so half of the old ones could never be fenced. Worse, a resume that
spelt a host differently took the old spelling for a former member, and would have told it to delete everything. Now each store has an identity
on its disk. An emptied disk gets a new one, so it no longer counts towards any quorum of the past.
