# Damage that nobody has read, and bugs that need not end a job

## Checkpoints on top of ruined copies

A checkpoint saves only what has changed, and builds on older segments for the rest. Before a commit, the launcher asked each store
which segments it had, and the store answered from its directory listing. A test from outside cut one store's segments to nothing, had
two more checkpoints confirmed, and killed the other machine. The job halted, though it had lost only one machine since the confirmation.

| Option | |
|---|---|
| Read all that a commit builds on | Exact. But a job of 240 GB would read 480 GB every minute |
| Record each segment's length in the manifest | It finds truncation, and nothing else |
| **Compare each file's size and time with what they were when it was written** | A `stat` for each segment. It finds whatever was done through the file system |
| **Scrub: read everything again and again, slowly** | It finds what the disk itself has done, but late |

We do the last two. The store keeps what it knows in memory. After a restart it believes a segment that ends with the right label,
until scrubbing comes to it. A damaged segment is still listed, as damaged, because a recovery may need its sound blocks. It no longer
counts as a copy, so the rule that already made lost copies again now replaces it, and the commit protocol did not change. Between
commits the launcher asks every 10 s.

Scrubbing has no rate to tune. It rests 49 times as long as it has worked, so it takes 2% of any disk, fast or slow. We changed three
bytes near the end of a segment of 538 MB, and put its time back. It was replaced 41 s later, and its daemon had used 2.4% of a core meanwhile
(one run, on a shared host).

If both copies are bad, nothing is lost yet, because the running job still has every page and file. The commit fails, and the launcher
at once takes a checkpoint that builds on nothing. Before, a segment with no copy left failed every checkpoint that built on it.

## One bad byte in a ledger

A store whose ledger fails its checksum refuses everything until it is fenced again. The roll call had code to do that when a listing
said "damaged ledger". Our first fix called the same code before each checkpoint, and the test still failed. A listing had never
given that error: it showed a damaged ledger as an empty one. So the code had been dead from the start, and no test of a whole job had
reached it. The listing now says so, and the launcher fences that store at the next checkpoint or recovery.

The store could have begun a new ledger by itself, which is less code. But then any request could do it, even one that had been
delayed since an old epoch.

## A test that could not fail

We added "damage, a confirmed checkpoint, and then the loss of another machine" to the fault campaign, and ran it against the build
that had the defect. It passed four trials of four. The campaign's program rewrites all of its memory within seconds, so no checkpoint
built on a damaged segment for long. In trials with this fault it now keeps 32 MiB untouched, and the fault takes the two stores that hold
them. The old build then failed six trials of six.

| New fault | Trials that the old build failed |
|---|--:|
| `damage-then-loss` | 6 of 6 |
| `damaged-ledger` | 4 of 4 |
| `old-directory` | 4 of 4 |
| `hang-up` | 4 of 4 |
| `rerun` | 1 of 12. It was wrong only before the first checkpoint |
| `stop` | None of 12 through a fault of its own. A stop with a checkpoint already worked |

## A panic in a worker

Any panic in a worker halted the job, until a person typed `resume`. So one overflow in a heuristic could cost a night. A panic is now
a loss like any other: fresh workers go on from the checkpoint. A second panic before the next commit halts the job, since that one would
probably come every time. We did not count by the panic's place in the source, because a rare race may well strike twice in four days.

The danger is that tests stop seeing panics, since the answer is now right. We considered a switch that makes them fatal, which every
test would set. But then no test would run what users run. Instead the launcher always prints the panic, even if the epoch is already
ending for another reason, when it used to be dropped. The harness, the fixtures of the command-line tests, the benchmark and the campaigns
all fail on that line. The test of this feature makes a real worker panic, through a preloaded clock that fails, and also checks
that its own fixture objects.

A rollback does not help if the broken invariant had already spoilt the checkpoint. That was as true of the `resume` that followed a halt.

## The campaign afterwards

Two campaigns with every kind of fault (seeds 11 and 12) ran 56 trials with 258 faults, on half of a shared host. One trial failed. The
host's C library was upgraded while it ran, so its `resume` halted and named the library as a changed input, which is what it should do.
