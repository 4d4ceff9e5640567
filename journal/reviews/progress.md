# Attacks on the fixes to progress

**What held.**

- Outages of the whole network, of 5 to 7.3 s, lost no node.
- After a daemon in another pid namespace was killed, threads ran again in 7.9 and 8.2 s, with a heap of 200 MiB. That leaves under 2 s of `RunsAgainSoon` for loading.
- Messages that are put off may overtake each other, as the protocol and the simulator allow.
- A frozen disk under files that the program has written and left alone holds no thread.

**What broke.** [One stuck call held every thread](../bugs/stuck-call-holds-every-thread.md), [a stop waited for ever](../bugs/stop-waits-for-a-stuck-disk.md), and the wait
for half an interval [could prevent every checkpoint](../bugs/frequent-failures-prevent-checkpoints.md). [A stuck file server](../bugs/stuck-file-server-holds-every-thread.md) held them too.

**Changed tests.** None. `recovery-limit-is-reset-by-an-empty-checkpoint` allows eight recoveries, and a node of last resort is left out after six.

**A second round**, against those three fixes. Nothing broke.

- Checkpoints that follow an abandoned stop are right. A log's disk was frozen for 6, 9 and 12 s, with a checkpoint due every 500 ms, while other threads
  moved sums under a mutex, started threads and wrote a second file. After each thaw came a checkpoint and a killed worker. The sums and both files were right,
  with synced writes and migration, and with buffered writes.
- A store syncs as it goes, so a large part does not look like a stuck disk. That was read, and not run.

**The time of `translated::exceptions::static`** follows the host's load, and not the fixes. Its guest ran side by side under both builds:

| Host | 13fc655 | With the fixes |
|---|---|---|
| Busy, 7 runs each | 2.8 to 5.0 s | 2.2 to 7.7 s |
| Two cores each, 6 runs each | 2.1 to 2.7 s | 1.7 to 2.8 s |
| Starved by busy loops, 2 runs each | over 25 s | over 25 s |

It makes 10,000 to 30,000 misses, mostly one after another. The median one takes 0.1 ms, but up to 6 ms when each wakeup queues for a core, and a longer run
is given more random moves. Starved, it took over 16 s without translation and random splits too, and 12 s without moves.

## Pollers that never wait

**Held.** Nodes of one and two cores with 4 to 300 threads, which store, discard, remap and unmap while the disk crawls or sticks for 14 s. No node was lost, and every word was right.
What is put off cannot be forgotten, since the listener polls every 50 ms. The change to the splitting policy was read, and its tests run.

## Paths that drop large packets

Between nodes, such a path [hung the job](../bugs/large-packets-dropped-into-a-node.md). With that fix, on four nodes, threads ran again after:

| Large packets were dropped | Seconds |
|---|--:|
| Into node 2, or out of it | 9 |
| Into node 0, or out of it | 40 and 48 |
| Into an idle node, and another was killed | 32 |

In the second row healthy nodes were blamed first, and came back. The host's load was over 100.

That fix was read for false alarms. Every new frame, even a bare acknowledgement, lies beyond what has come before, so a busy node is heard as it was.
Only a path that carries under 16 KiB in the 3 s between two dials can now be taken for silent. No such path was tried.

## The requeue of a job that has lost its script

**Held,** in a real Slurm. The requeued job goes on to the right answer, also under `--binary`, and when Slurm finds the loss by its own time-out. An array's last task is requeued, and its sibling left alone.
`--no-requeue` cancels. A job that was suspended for 15 s, or whose launcher was paused for as long, was not touched, even when another node was lost meanwhile.
Eleven trials of the promise check (seed 771203, with 8 such losses) broke nothing. Over ssh the daemons only get an answer that they ignore.

**Open.** It takes a living daemon to requeue the job, and between two runs there is none: `first-node-lost-between-runs-leaves-job-idle`.

**The changed case** is fair. It kills children first, since a machine that loses power wakes nobody, and it still fails without the fix. In the old order 1 run of 4 was left idle,
probably because the `srun`s woke and ended the daemons first. That would be the open case again.

## New daemons for those that have died

**Held.** All daemons were killed at once, four times in one job, with mirrors and with `--store`, and once from inside a container. In a real Slurm, every `srun` was reset twice.
Later checkpoints and a `SIGTERM` to the new daemons worked. A drained node stayed out. Nodes that Slurm had marked as down did not delay the halt.
When a firewall refused calls to living daemons, second ones were started on the same stores, and the output was right. The stand-in for `ssh` was a script.

**Broke.** A job that went on with fewer nodes [ran out of memory later](../bugs/job-outgrows-the-daemons-that-are-left.md).

**Weak spots.**

- While any node is silent, dead daemons are replaced only after the minute's wait for it: 84 s in all. By reading, a halt that this cannot avert then waits a second minute.
- Before the first checkpoint, a stop waits for an `ssh` or `srun` that is slow to start.
- A job that fits on the one node that is left stays there, and takes no checkpoint: `dropped-srun-connection-loses-the-node`.

## Turns by age, and turns that begin late

This is about the later fixes of [displaced-threads-starve](../bugs/displaced-threads-starve.md).

**Held,** with 64 to 1,024 threads on one or two cores: test-and-set locks, ticket locks, spinning barriers and mutexes. Signals and an exit among 300 busy threads, also with frequent
checkpoints and moves. Peterson's lock under `--consistency sequential`. Each of the three unit tests fails when its part of the fix is taken out.

The stand-in assembler gave the native output every time. On two nodes of two cores, the median of seven runs was 3.3 s with 256 threads, where it had been 3.2 s, and 7.5 s with 1,024,
where it had been 6.8 s. The host was busy, and runs of one binary differed by a factor of two, so a cost of a tenth can be neither shown nor ruled out.

**Weak spot.** No unit test covers the worker's part, in `await_core` and `on_kick`.
