# What the same command is held to

A stopped job goes on when its command is given again. That is right only if a fresh run would see what the stopped one saw.

## The problem

We guessed which differences matter. Python's search for modules was told from a script's own listing by counting `stat` calls. Binaries were searched for the names of variables.
Lists excused `.git`, `*.log`, sticky directories, `PATH` and `TZ`. Identity had 82 of 556 bug cases, and nearly every fix left a narrower one open.
The cases came in pairs that demanded opposite outcomes from the same evidence: `[ -e notes ]` and `[ in -nt index ]` make one `stat`.

An input of over 256 MiB was known by size and time, which was wrong both ways. A replaced one gave an answer that mixed two files, and a copied one stranded the checkpoint.

## The rule

The same command is refused on any difference that the job saw, and `resume` goes on. A needless refusal costs one command, and a wrong guess costs a wrong answer.
Options without a figure were only reasoned about.

**A requeue** has nobody to answer a refusal, so listings and `stat` do not hold it. Its answer is the one that an unbroken run would have given.
To hold it to the directories that its command names needed the guesses about logs, since an array's other tasks write theirs there.

It *is* held to the variables, though that refuses a script which exports the time of day.

- Ignore them. Then `for K in 21 31; do tessellate run ... >out.$K; done`, stopped at 31 and requeued, puts 31's answer in `out.21`.
- Count them only if the output differs, or if the same command has already finished in this submission. That misses a script which takes its next sample from a queue.
- Count those that a binary mentions, as before. That misses a name that is put together, or read by one of the machine's own programs.
- Ignore them if the run has the same position among its submission's runs. `export X=$(date +%s)` and `export X=$(next-sample)`, each followed by `tessellate run ... >out; mv out $X.out`, are both the first run.
- Count those whose values the program has read. That would be exact, but the environment is plain memory, and `getenv` is only one of its readers. It would take a page for each value,
  and a saved note of which were touched. Any shell, interpreter or `execve` reads them all. It is not built.

`PATH` and `LD_LIBRARY_PATH` are [compared by what they lead to](../reviews/same-command-and-outside.md#a-requeues-search-paths).

Two lists of variables remain, since no two submissions have the same environment. They are of names that logins and schedulers set, and depend on no program.

## Hashing at any size

- **Inode and ctime** cost nothing, but a batch script's `cp` to a scratch disk then strands the checkpoint. And an image can give two files the same times.
- **Hash only what the job reads.** That needs a hook in every way of reading, and says nothing of the part that is yet to be read.
- **Let a checkpoint go without a hash that is not ready.** Then a stop soon after an `open` commits a checkpoint that a restage strands, and discards the good one before it.
- **Hash in the background, and let the checkpoint wait** (chosen). It waits after its files are saved, so children may start meanwhile. A stop that has no time for it uses the checkpoint before.

Pieces of 16 MiB are subtrees of one BLAKE3 hash, so older checkpoints' hashes still compare. Threads take them in order, to share the page cache with a program that reads from the start.
Each piece opens the file anew, so that a program which deletes it on NFS waits for one piece only. Closing a file releases the process's `fcntl` locks on it, and so nothing used to be hashed once
the program had taken one. The hashing threads now have a table of descriptors of their own.

The ctime is still of use, but only as proof that nothing has happened. A hash stands for what the job read only if the ctime is the same from the first `open` to the last piece.
A recovery under the same launcher reads no file whose ctime stands. If a file cannot be hashed, as when it keeps changing, its checkpoint says so, and accepts only that very file.

## What it costs

One input of 2.7 GB, with the launcher and two nodes on four cores of a busy AMD EPYC host. Seconds; three runs of each build, in turn.

| | Cached, before | Cached, now | From disk, before | From disk, now |
|---|--:|--:|--:|--:|
| From the `open` to the first checkpoint | 0.07 to 0.09 | 0.20 to 0.21 | 0.06 to 0.09 | 0.75 to 2.4 |
| `resume`, to the program's end | 0.13 to 0.16 | 0.27 to 0.36 | 0.11 to 0.20 | 0.94 to 1.3 |
| The program reads it all | 0.40 to 0.50 | 0.36 to 0.47 | 1.0 to 5.2 | 0.79 to 0.85 |

The `open` itself takes under a millisecond. From the cache, hashing runs at over 10 GB/s, so the disk sets the pace: `cat` took 3.8 s on this one, which others were using too.
By arithmetic, 200 GB on a file server of 1 GB/s delays the first checkpoint and each resumption by 200 s. We expected a program that reads the file to lose some time, but from disk the hashing reads ahead for it.

With each read slowed so that hashing took a minute, the checkpoint and `resume` waited that out. A node that was killed meanwhile cost 2 s, and the program's end did not wait.
