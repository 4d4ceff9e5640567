# Saving what has changed

## The problem

With 158 GB on 32 machines, five faults left a job 20 rounds of about 150. A checkpoint built only on the cut just before it, and only by whole extents.
So each new epoch, each failed attempt and any scattered 2% of changes cost the whole heap. Nothing merged small segments, and dead data could fill disks of the promised size for good.

## Knowing what has changed

| Option | For | Against |
|---|---|---|
| Protect pages one by one, and loaded pages too | No hashing | A fault for each page that is written again, where there is one for each extent or huge frame. New states in coherence, where a mistake is a wrong answer |
| A sum of each page, in the index | A recovery could check single kept pages | 0.4% of the heap in every checkpoint |
| **A sum of each page, in memory** | Any committed checkpoint is a sound base, whatever has happened since | Touched extents are still copied and hashed. 0.4% more memory |

The sum is 128 bits of BLAKE3, as for kept pages. It replaces the sum of the extent's bytes, so a page is hashed no more often, though in narrower vectors. A faster hash that is not cryptographic was not tried: a collision is a wrong answer.

The one new decision is whether the base is the last cut, so that untouched extents need no look. `Bases` in `crates/protocol` makes it, for the worker and the simulator alike.

| KiB written, in the cases | Before | Now |
|---|--:|--:|
| First checkpoint after a recovery, of 320 MiB that had not changed | The heap | 28 |
| One page in 64 changed, of 256 MiB | The heap | About 4,000 |

A program changed 2% of 256 MiB at random before each of 40 checkpoints, and then lost its worker. This is one run each, on a busy host.

| | 0.4.0 | Now |
|---|--:|--:|
| MiB written by the 39 later checkpoints | 10,023 | 346 |
| Cost to the program of the first, and of a late one, in s | 0.22; 0.25 | 0.23; 0.07 |
| MiB read in the recovery, and its seconds of loading | 257; 0.23 | 308; 0.40 |

So a recovery pays for it: it reads the dead pages of its blocks too, and installs many small chunks.

## Clearing away what is dead

Pages can be moved only if the cut has kept them, so it must choose before anything is hashed. Going by the last index would be one checkpoint late, and could leave three times the part on disk.
So the pause hashes 64 sample pages of each generation, where their extents were touched. That is at most 8 MiB, and replaces a pass over all extents.

- **Half dead** generations go, as before.
- **Beyond 32 generations** the eight smallest go. Taking only the smallest writes a 32nd of the heap each time. Merging all that are of a size makes the number of files swing widely.
- **A checkpoint leaves half of the disks free,** so that the next fits even if everything has changed and the heap has grown to a quarter of them. We had thought that four times the heap was enough by itself. But at 4.7 times, a third of dead data stopped all checkpoints. Then a test lost one disk of four, and the rest stopped in the same way. So only the disks that would outlast the loss of a quarter are counted. Allowing for half would make all disks of under eight times the heap pay the most. A part is never rewritten for less than a sixteenth.
- **If a whole checkpoint does not fit,** as after a loss, the nodes take turns with the room that the changes should leave. After a full disk the attempt is repeated with no cleaning.

On disks of about four times the heap, a job therefore writes up to sixteen times what has changed.

## What is left

- A lost node's part is shared out by blocks. Pages of one extent that different checkpoints wrote may go to different nodes, and cost misses.
- A recovery reads a whole block for one changed page of a kept chunk. With 3% of pages changed at random, recoveries read 1.1 to 1.4 times the heap. To do better needs the pages' sums on disk, and reads of less than a block.
- A part that does not fit its own disk four times over can still wedge the stores, if it is alone on a pair and the other disks cannot pair up.
- So can dead data, if more than a quarter of the disks are lost at once and little over four times the heap is left. The cure is to clean the committed checkpoint in place.
- None of this has been timed on machines. So a slow node is still drained only once it has cost 20 s for each GB: a drain's save is now cheap, but its load and its copies are not.
- A stuck disk whose device completes others' writes still has ten times the patience. Nothing tells it from one that is only far behind.
- The simulator takes the comparison of sums on trust. `crates/checkpoint/tests/saving.rs` tests that against real stores.
- Only `mremap` of private, anonymous memory was made interruptible. The copy for a `fork` is not.
