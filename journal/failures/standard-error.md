# Standard error

## The problem

Programs put results on standard error: bowtie2's counts, for one. It must arrive at once, since people watch it, and so cannot wait for a checkpoint.
In 0.3.0 a rollback blanked the undone writes in a file, which it knew by a note that was synced before each. Five cases showed what that left:
repeats on a pipe, repeats by commands, another run's lines blanked, a lost log with status 0, and a sync for each line.

## The options

| Option | Outcome |
|---|---|
| Hold it until a checkpoint | Exact, but a progress line comes up to an hour late. `2>&1` into standard output still gives this |
| Never roll it back, and mark the log | The count is there twice, which fixed cases forbid. Not built |
| Blank by place and hash, whoever wrote the notes (0.3.0) | Blanks a twin's lines, needs a sync for each write, and does nothing for a pipe |
| **Blank only what this launcher wrote. Leave out what comes again elsewhere** | Chosen |

| 2,000 lines to `2>FILE`, on 2 nodes, by `strace -c` | Syncs in the whole run |
|---|--:|
| 0.3.0 | 2,126 |
| Now: the first write after each cut syncs its note and the directory | 62 |

## Which lines are left out

An undone line that cannot be blanked is *owed*, and stands for one later line with the same bytes. Lines are counted, and their order is not looked at, since threads come in
another order each time. So each line is there as often as the finished run says it, or as often as an undone attempt did if that is more. Owed lines never expire: a second attempt may be far slower.

The first prototype was reviewed by a model that had not written it. Each of these was wrong in it:

| It did | So | Then |
|---|---|---|
| Sifted every descriptor that is passed through | All that went to `/dev/null` was kept in memory, and stood for lines on standard error | Only standard error's own inode, and no device |
| Noted a write before it was made | After `EAGAIN` or `EINTR` a line was owed that nobody had | One write at a time, noted by its count |
| Owed the text after each cut apart | A line across a cut came twice, and its end, `100`, stood for a whole line | Parts are joined. The rest of a line stands only for that rest |
| Held the start of an owed line for good | A progress bar vanished behind a stale `... done in 3 s`, and last words were lost | It is written after 1 s, at a cut and at the exit |
| Forgot a killed launcher's lines at the next commit, and sealed no copy for lines left out | A stop before the job had caught up repeated lines, and `2>FILE` lost some | What is still owed is noted by place at each cut |
| Kept all text | No bound | 64 MiB since the last commit, and 256 MiB of owed lines. Beyond that lines repeat, with a warning |
| Missed sockets and `sendfile` | Repeats | They take the same path |

After a held start has been written, the rest of its line could be left out if it proves to be a repeat. That was rejected: a buffered stream cuts `reads=100` anywhere, and `reads=10` is worse than a repeat.

## What a second review changed

That left one guess and four kinds of repeat. Each was first shown by a case.

| It did | Options | Now |
|---|---|---|
| After a reboot, took all that followed the last note for the job's, and so lost a line that another had said too. It also noted a write before making it | A sync for each line crawls. To set the other's line aside still leaves the log a line short. A halt after each lost machine costs the night | A write is noted after it is made, and only noted bytes are owed. An unnoted line repeats, as natively |
| Let commands write to the pipe themselves | A pipe of ours for every kind of standard error would also end the setting aside, but a command can tell it from a file or a terminal | Only in place of a pipe. The program's next write, a cut and the exit wait for what it holds |
| Wrote a held start after 1 s | To count bytes since the cut fails at the first line that has a time in it, so lines are counted | It is held until the program has said as many lines as the undone attempt. On a terminal it may be a prompt, and still gets 1 s |
| Wrote a held start at each cut | A file beside the notes would be lost with the job's directory, and the start with it | The checkpoint holds it |
| Kept 64 MiB of text and 256 MiB of owed lines in memory: 548,998 of 2,000,000 lines came twice | A sorted table on disk answers "does an owed line begin so?" exactly, but must be sorted first | The text and a 56-byte record for each owed line spill to the job's disk. Memory has 12 MiB of chain heads and bits for lines' starts. A wrong bit only holds a start |
| Hashed all owed lines again at each cut, though lines with a time in them stay owed all night | | Those notes are made again only if a line has been taken |

A line of over 16 MiB is never owed, since its start would have to be held.

In a file, commands still write for themselves. At a recovery, all that it has gained since one was started is set aside and blanked, since nothing shows whose it is.
What still repeats is in `tests/bugs/limits.txt`, and [does so natively](../bugs/natively-a-second-run-repeats-standard-error.md).

## What it changed in our own checks

The night's guest, the ledger and the witness reported steps and resets in lines that a second attempt repeats exactly. Their judges would have seen no rollback. Each such line now ends in fresh randomness.
