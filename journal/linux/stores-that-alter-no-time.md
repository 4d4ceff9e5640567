# Stores that alter no time

## The problem

A copied mapping must not be read after the program has heard of another process's store to its file. On tmpfs a store alters no time, so only the pages can tell.
0.3.0 compared them at each piece of news only if another *user* could write the file. That was both too little and too much:

- Root, another machine, or a process that maps the file for a moment went unseen (`passing-store-to-a-copied-mapping-goes-unseen`).
- A job that read back its own scratch file compared 256 MiB at each read, and a changed private mapping lost its pages at each call. Both crawled for good.

## The rule

Where times cannot tell, each piece of news compares the pages, unless there is proof that nobody has stored.

| Proof | Why it is one |
|---|---|
| A read lease, and no `IN_CLOSE_WRITE` since the last comparison | No writer now, and none has come and gone. A lease alone misses the passing writer. The kernel reports the close before it drops the count of writers, so the lease is asked for first |
| The file that was read, or given to `fstat` or a seek, is older than the last comparison | It can tell of nothing newer |
| The read gave only bytes that the job wrote, by their hashes, and the file has the times that the job left | It would have given the same had no other process existed |
| The file is the job's own memfd | Only its children have it, and they are watched otherwise |
| `TESSELLATE_IGNORE` has its path | The user's word. The periodic comparison and the last one stay |

Times alone were rejected for the job's own writes: another's answer in the same tick would pass for the job's. To trust `/proc` was rejected before, since it is seconds old and sees no other user.

No lease is asked of a network file system. NFS 4 answers `EAGAIN` whenever it has no delegation (read in the kernel's `nfs4_add_lease`, and not run), and other machines' writers do not show.

## A halt in place of a crawl

A job that has waited 10 s longer than it has run halts, and names the word. The earlier warning counted 10 s in all, which a healthy job reaches overnight, so a halt could not use that sum.

The first version charged every look. A job that made 24,000 calls beside a table of 1 MiB, on a loaded machine, was then halted for its leases. So only a look that takes 5 ms of CPU time counts.
For a private mapping the cost is the errand that drops its pages, and the reads that bring them back.

| Case | 0.3.0 | Now |
|---|---|---|
| 2,000 blocks written and read back, beside 256 MiB | One comparison for each read, 95 ms | 8 comparisons, after which writes are hashed. All 2,000 blocks in 4 s with set-up |
| 5,000 records beside a changed private table of 16 MiB | One drop for each record, 30 records a second | A halt after about 10 s. With the word, all 5,000 |

## What it costs

A job's own file on tmpfs, overlayfs, FUSE or ZFS that it maps shared and has open for writing is now compared too, since a lease cannot tell the job from others. On FUSE and ZFS so is one that it only reads.
On the other file systems, a writable mapping is synced once 8 calls have compared it, so that its times tell again.
