# Promises that had been weakened by 0.2.0

A model that wrote none of the code compared the documents of 10ef0cda with those of 13fc655 and 659e4096, and found 27 promises weaker. Seven only halt or wait where a job had gone on.
These twenty gave up safety or a bound. Their state in 0.3.0 is from the manual and the cases that are named, and was not tried anew.

## Restored

| Promise | How it had been weakened | What holds it now |
|---|---|---|
| `only-time`, `script-stops` | A script once read the end of a stopped run's pipe | `script-reads-a-stopped-runs-pipe-to-its-end`. Other ways past a stop are known issues |
| `child-input` | A command that ran ahead kept its effects | It is held before any: `abandoned-command-runs-to-its-end` |
| `no-lost-store` | Some allowed kernels could lose a store | Those are refused |
| `as-linux` and five more | Bugs had been renamed as limits | They have expected failures again. `limits.txt` has only those whose pages show that there is no fix |

## Known issues

| Promise | How it had been weakened |
|---|---|
| `slight-faults` | A healthy node was lost while the program freed hundreds of GB |
| `no-hang`, `runs-again-soon`, `disk-bounded`, `allocator` | A stuck file server, Python under two testing options, a requeued job's mirrors, and a larger heap |
| `runs-again-soon` | A stuck store may add to a recovery |

Each has its own page if it has been fixed since, and otherwise a line in the known issues.

## Not restored

Each is how 0.2.0 says that it works, and what follows those documents must keep working. The known issues list those that can cost a user something.

| Promise | Once | Now | Why it stays |
|---|---|---|---|
| `confirmed-kept` | Only the program's end or `remove` discards a checkpoint | So does a `--binary` script that rewrites the run's input | That checkpoint can give only the old input's answer. Its files are no longer removed |
| `disk-bounded` | Stores are emptied when the program ends | A failed program keeps its checkpoint | `resume` is promised to try again from it |
| `no-hang` | A job waits a minute for silent nodes | It waits for an hour, or for `--max-wait`, and says so | An unattended job would halt for an outage that it could outlast |
| `gentle-saving` | A checkpoint takes at most a quarter of a busy link | No bound | At the old pace [12.7 GB took 159 s](../failures/checkpoint-pipeline.md). No other bound was tried |
| `keeps-saving` | `auto` does not wait for growth | It may wait ten minutes | The hour's bound on lost work still holds |
| `sharded` | 115,000 misses a second | 35,000, on slower machines | It is among the README's main limits |
| `changed-input` | A requeue is held to listed names, and a changed system library refuses a job | A requeue is held to each name that was looked up, but not to listings. The job keeps its old copy of a system library | A requeue's own logs change the listing. A running program outlives an update too |
| `output-pipe` | The same command is refused | It gives a new reader the whole output | A native run that is given again does so too. `resume` repeats nothing |
| `full-disk` | The job goes on | It halts if the program finds no room beside a checkpoint | The program would otherwise act on an error that we caused |
| `drain-join` | The machine may go when `drain` returns | When it succeeds | A failed `drain` has not moved the copies |
| `exit-status` | The status is the program's | A child that is left turns 0 into 125 | Its work was cut short |
| `as-linux` | `MADV_DONTFORK` is accepted, and threads have one limit | It is refused, and `vm.max_map_count` limits them too | Neither changes a result |
| `stop` | Only time, a child or a pipe loses work | So does a disk that stands still for 34 s | Nothing can be saved on it |
| `slurm` | Nodes need no disks | One does, or `--job-dir-is-replicated` | Otherwise there is one copy |

## Weakened in 0.4.0

| Promise | It was | It is | Why |
|---|---|---|---|
| `slow-node` | A node that is named is then drained | It is drained once it has cost 20 s for each GB on the fullest node. With 8 GB that takes 5 minutes at half pace, and 16 if the pace has not fallen | [Two drains cost 135 s](../scale/short-phases.md#a-slow-node), far more than the nodes had |
| `waits` | A job waits without end for nodes that it needs | It halts after an hour, and keeps its checkpoint. `--max-wait` gives longer | A night's job would otherwise hold its machines until somebody looked |
| `failed-disk`, `no-hang` | A stuck store is left out within about 20 s, and a checkpoint that needs it fails within two minutes | It has up to ten times as long while its device completes other writes | A disk that was only busy was taken for stuck |
