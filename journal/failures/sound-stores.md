# Telling a sound store from one that only answers

**The problem.** Three cases lost a confirmed checkpoint to one bad drive and then one lost node. The launcher asked each store for a listing, and the kernel answers that from its caches.
So a drive that hung, or that spoiled what it was given, looked sound until the next checkpoint, which may be an hour away.

| Option | What became of it |
|---|---|
| A trial of 8 MiB at every store, every 10 s | Not built. With 16 stores on one drive of 10 MB/s, trials at 5, 15, 35 and 75 s already stretched a checkpoint from 53 s to over 120 s |
| A small synced write in each listing | Not built. A disk that only fails its writes still gives its copies, and the next checkpoint finds it. A small write also misses a drive that spoils only large ones |
| Time the scrubber's reads, and try the disks only on suspicion | Chosen. Those reads pass the cache already. `hung-drive-is-never-left-out` now ends in 31 to 35 s |

A store is suspect if it has a damaged copy, is read-only, or has held up a read for 2 s. The trial reads its sample back.

**Wrong guesses.**

- The disks were first tried if *any* suspect could be spared. On a busy file server all the stores are suspect, and each trial would have made it busier. Now all must be spared together.
- The time to read the sample back was first counted in the comparison of speeds, which made a crawling disk look less slow beside the others.
- The launcher's own segments first went to any pair with half as much room as the best. That moved them off a disk of 4 GB that had no need of it, so 2 GiB now count as enough.

**Left.** The copies are mended by the thread that takes checkpoints, so not during a long save. The roll of stores still shrinks only with a commit.
