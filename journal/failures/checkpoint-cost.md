# What a checkpoint costs

The problem: save gigabytes that several machines are changing, as they were at one moment, while stopping threads for
under 200 ms and costing the job under 5% at one checkpoint a minute.

## The cut

The launcher asks every node three things in turn, and the pause is the time from the first until it lets threads go on.

1. **Stop.** Threads park. Each node says how many it has sent to each other node.
2. **Settle.** Each waits for the threads on their way to it, and until it awaits no page. Now every page has one owner.
3. **Cut.** Each write-protects its memory, and notes which pages of each extent it owns. Nothing is copied yet.

Then threads run, and a saver on one core in four writes the extents out. Whatever is about to change or drop a page
of the cut saves its extent first (`Line::before_change`). The rule is in `protocol/src/coherence/cut.rs`, and the rest in
`worker/src/checkpoint`.

Each choice was made on paper. None of the alternatives was built, so none has a figure.

| Choice | Instead of | Why | The price |
|---|---|---|---|
| Each node keeps a "changed" flag for each extent | Dirty bits that travel with pages | No message changes, and a node's checkpoint depends only on its own last one. The hook that saves a page in time also sets the flag | One store saves a whole extent again, and so does a page that only changed its owner |
| An extent that is about to change goes straight to the page cache | A copy in memory, written later | A fast writer would pile up copies, outside the node's budget, as large as its heap | The thread that faulted waits for a checksum and a `write`. That is not counted in the pause, but it is in the job's time |
| One write-protect call over the whole window | One for each changed extent | One walk of the page tables, and one interruption of the other cores | The walk is inside the pause, and grows with what is resident, changed or not |
| Loading acquires pages through the ordinary protocol | Saving and restoring the directory | The directory rebuilds itself for any number of nodes, and the evictor deals with overflow | A round trip to each extent's home |
| A segment that is at most half live is saved afresh from memory | Compacting at the stores; a full checkpoint now and then | Stores only ever delete whole files, and a node's segments stay within about twice its pages | Some unchanged extents are written again |

## Measured

At 6c11c60, on a virtual machine with 32 AMD EPYC cores that ran nothing else, though its host had other tenants. The four nodes
were local, and shared one disk that wrote 1.8 GB/s. These are all the runs. Each figure is from **one run**, so its spread is unknown.

### Pauses and recoveries

`scripts/bench-recovery`: 8 GiB, of which 32 threads rewrite 30% without rest.

| Run | Stores on | Checkpoints committed in, s | Pause, mean and worst | After a kill | After silence |
|--:|---|---|---|--:|--:|
| 1, 2 | disk | Not printed. Our limit of 150 s ended both, after they had recovered from the kill | | | |
| 3 | tmpfs | 54.1, 12.8, 12.3, 6.1. Our limit of 100 s ended it during the fifth | | 3.0 s | |
| 4 | disk | 49.0, 15.0, 11.9, 11.9; and 61.0 after the kill | 64 and 76 ms | 4.5 s | 13.8 s |
| Target | | | 200 ms | 10 s | 20 s |

Run 4 took 176 s, which would explain the first two. In the second, the host also withheld a fifth of the CPU time. Silence is
`SIGSTOP`, and strikes the three nodes that the kill left. A pause of 192 ms was seen earlier, on a loaded machine.

A full checkpoint takes about 50 s here, or 170 MB/s. We guessed that the disk was the limit, but tmpfs was no faster. The likely cause is
that the savers compete with a guest that never leaves a core idle; that has not been profiled. It stops no thread, but a failure
loses that much more work, and for a minute after a recovery there is no newer checkpoint.

### The stand-in

```
scripts/bench standin-lean --genome 16m --threads 32 --repeats 1 --nodes 4 --cores-per-node 8 --placement spread \
  -- --checkpoint-every 10s        # and never
```

The two were run in turn on the same reads (seed 1291998630), as two `--tessellate` wrappers that added the option. Both gave the native
answer. Natively it took 9.7 s, with a peak of 8.1 GB.

| Checkpoints | Time | Committed | Bytes of pages, each stored twice | Pause, mean and worst |
|---|--:|--:|--:|---|
| Never | 35.79 s | 0 | 0 | |
| Every 10 s | 38.40 s | 2 | 11.49 GB, or 5.7 GB each on average | 122 and 156 ms |

That is 7.3% as run, or 1.3 s for each checkpoint, which **at one a minute would be 2.2%**. It is an extrapolation from one pair of runs, and a
second of noise would move it by 0.8 points. Checkpoints a minute apart could each hold the whole heap: in proportion, 3.1%.

The stand-in's worst pause is twice the other guest's, and within the target by little. We have not found where it goes. Two suspects:
copies of shared pages make more for the write-protect call to walk, and Settle must wait for transfers, of which the other guest has none.
