# A disk that dies, sticks or crawls

## The problem

With `--store` or standing nodes, a checkpoint needed every member's store. One disk of four that gave EIO, or was frozen, meant no commit in 120 s at
`--checkpoint-every 5s`. Its copies were never made again, so the loss of its neighbour two minutes later lost a confirmed checkpoint. `drain` failed, a stop saved
nothing and did not say so, and `resume` was refused. At 500 kB/s, nine checkpoints of nine failed. The promise check missed all this, because its operator mends each fault within seconds.

## What is left out

| Option | Why, or why not |
|---|---|
| The whole node | Not built. A checkpoint cannot be taken first, so it costs a rollback. It also costs the node's memory, which a full job cannot spare. |
| The store, in a new epoch | Not built. It costs the same rollback, though the running job has lost nothing. |
| **The store, within the epoch** | The roll is the stores in use, and a commit may change it. The node streams its part to another store, which copies it on as it would its own. |

With the third, four nodes on one host commit 23 checkpoints in those 120 s with a dead disk, and 21 with a stuck one. The job survives the neighbour's loss, and a stop
at step 646 goes on at 647. Two other stores each hold three parts where they held two. Spreading the part over all of them would need several segments for a node.

Three things had to hold for a roll to change within an epoch.

- **A swap that seemed to fail may have worked.** A successor would then mark half of a roll that later marks do not name. So the leader keeps every roll that it has tried to swap in.
  That was found by reasoning, and the random seeds miss it. One scripted history of six stores shows the loss.
- **A store that is left out is not dismissed.** The order to empty itself may arrive after the store has been taken back and given a copy. That is the seeded bug `DismissesLeftOut`.
  The exhaustive search finds it with three stores. 20,000 random seeds did not.
- **The stores no longer speak for every worker.** A successor skips the wait for leases if all the stores of the roll show that their workers have ended. So the record
  tells it to wait, while any store is left out. A commit with every store clears that, and so does a clean stop.

The roll shrinks only with a commit, so a checkpoint follows at once. Until then a job of three nodes could not get over a second loss, although it has the copies.

## Telling slow from busy

| Option | Why, or why not |
|---|---|
| How long a node takes to save | A gathered heap is all on one node, and a slow replica makes a sound node late. |
| The rate of its real writes | A sync covers up to 128 MiB, so at 500 kB/s there is no news for four minutes. A store with a tiny part shows only its latency. |
| A fixed rate | All of a job's disks may be slow, and leaving one out then only loads the others. |
| **A sample, compared** | After 5 s of saving, every store syncs 8 MiB. One is unfit if it takes over 10 s, and is under both 20 MB/s and a tenth of the middle one's rate. |

The suspect is credited with all that its drafts may have yet to write, and the others with nothing. So doubt favours the disk. The price is that a disk of a few MB/s which shares
itself fairly passes, and still slows each checkpoint. A wrong verdict costs one checkpoint taken twice, since the store is tried again and taken back.

A verdict is of no use while the worker's saver is inside a `write` that never returns. So writing and sealing now run on threads that can be left behind, and the launcher can call a save off.

Mirrors had their own rule: five minutes' rest, and the culprit found by searching the error's text. They now share this one, and workers' errors are typed.

## Before the first checkpoint

The inspections began only after the first commit, so until then a stuck disk stayed in the roll. With three nodes, the loss of another then halted the job.

| Option | Why, or why not |
|---|---|
| Only begin the inspections earlier | Not built. A listing sticks on the job's lock file, and until the first commit only the two witnesses have one. |
| A sample at each inspection | Not built. It writes 8 MiB on every node every 10 s, and tries disks that have given no cause. |
| Each store makes the job's folder once, and the usual trial follows any silence | A witness whose every sync took 4 s was left out twice in 55 s. The trial's time includes its wait for the job's lock. |
| **The same, with a trial that takes no lock** | Two jobs, each with such a store, had ten trials in 90 s and left none out. |

After the first commit the trial still waits for the lock, so by reading a witness that slow can be left out there.

A store that sticks before it has the job's folder still answers a roll call. With two nodes left, an opening then tries it three times, and goes on with the other node alone.

## A wrong guess

The first case for a slow mirror left nothing out. Its disk was so much smaller than the others that it had never been chosen.

## The endurance check

`scripts/campaign-endurance` had stopped holding each machine's disk to a limit, because live copies move between stores and raised false alarms. `status --json` now gives each store's
bytes of the committed checkpoint, and each machine's other bytes are held to the old limit. On made-up logs of three stores:

| From the first third to the last | At 13fc655 | At 659e4096 | Now |
|---|---|---|---|
| Nothing changes | passes | passes | passes |
| One grows from 20 to 200 MB with garbage, and another falls as far | fails | **passes** | fails |
| 180 MB of live copies move from one to another | **fails** | passes | passes |
| One's live copies grow from 20 to 200 MB | fails | fails | fails |

Two real runs on four nodes of one host, of 4 and 5.5 minutes with 5 and 7 faults, gave the native answer. Each store's other bytes were 0 MB in the first third and in the last.
Both runs failed the check all the same, on the older rows for memory and for the ranked stores. With a fault every 42 s, a node is out for much of a third, and the others carry its share.
