# Without the undo log, halt

Only the undo log knows what a job did after its checkpoint. When it was lost, `resume` used to look for signs of a change, and went on if it found none.
Each fix added a sign, and left a narrower case open.

| Sign | What it missed |
|---|---|
| New names where the job had worked | A file anywhere else: `lost-log-repeats-lines-in-a-new-file` |
| A spare log in the state directory | The loss of both: `lost-log-and-home-lose-what-job-first-changed` |
| A note in each store's ledger, before the first change to an older file | Stores that were silent: `change-that-no-store-heard-of-is-made-twice`. It also halted for a change that had been undone |
| "Has used the network" in the checkpoint | The first message: `lost-log-repeats-first-traffic` |
| None | A command: `lost-log-runs-a-child-twice`. A job with no checkpoint yet: `lost-log-repeats-a-start` |

Four of those cases need only one failure, and 659e4096 gives status 0 and a wrong answer in each.

## Options

| Option | Result |
|---|---|
| Tell the stores of every kind of act | A call and a sync at each store before the first act of each kind. A silent store still leaves the hole |
| Hold each change until a store has heard | Tried earlier. The program stood still with the stores, and the answer was still wrong if the store that heard was lost |
| **Always halt, and go on with `--keep-new-files`** | No guess is left. Kept |

A job that did nothing and one that did something elsewhere leave the same evidence, so no check can pass both. The ledger's note, its request and the wait for it are deleted.
The search for new names stays, as a list in the message, and so does the spare, which may hold the only copy of old data.
With no checkpoint, a missing log looks like one that is yet to be begun. There the record's revision shows that a launcher has opened an epoch.

The cost is one more command after `--from-copies`, and for a standby that lacks the job's directory.

## Rebuilding the record

`--from-copies` used to do with a majority of the stores. An epoch may begin with half of the former ones, so the two may share only one store. If that one forgets, nothing shows the newer epoch.
Of the recovery model's million seeds from 7000000, four broke a promise so: 7123360, 7226084, 7495874 and 7834385.

| Option | Result |
|---|---|
| Refuse stores that are copies | Kept, but a snapshot keeps its inodes. And in two of the seeds the store was emptied, not rolled back, which [an earlier page](../reviews/tests.md) got wrong |
| The epoch in an extended attribute of the working directory | Not every directory can have one. Deleted |
| **Every store of the record, or `--trust-copy`** | All of the million pass, and those four fail again with the seeded bug `trusts-majority`. Kept |

The state directory is still asked first, so that nobody is invited to vouch for nodes that are known to be behind.

**A wrong guess:** that the stricter rule would leave the model's reach as it was. A salvage without some store is now refused there, and the seeded bug `marks-unheard` was no longer caught in 100,000 seeds.
So each seed also runs with sound disks, where the user's word is true and is given, and where timeouts are aimed at marks.
