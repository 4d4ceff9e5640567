# Which pages have not changed since a moment

## The problem

Only a checkpoint's cut knew what had changed: one flag for each extent, about the pages that the node owned, since the last cut. Three planned changes need more.
Survivors of a failure could keep their pages, copies included, but must ask about the *committed* cut while a later one is being saved. Quiet pages could be sent ahead,
which asks about moments of its own. And a node whose kernel has filled memory must not take those pages for saved. A wrong "unchanged" is a wrong answer.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why, or why not |
|---|---|
| A stamp of the last change in each extent | A copy that comes or goes would have the owned pages beside it saved again. |
| A stamp for each page | 256 bytes an extent, where all its state took 72. |
| A set of pages in each extent for each moment | Exact, but the number of moments is fixed, and every miss and extent pays for each. |
| **One set of *watched* pages, and for each moment the watches that began after it** | Exact for any number of moments. A miss clears bits in one word. |

A page is watched while no store can reach it unnoticed. Every way to write or drop such a page already passed through `before_change`, since a cut's pages must be saved first.
That now ends the watch, for any page. A page that arrives, is filled or is joined starts unwatched, and so does an extent that left and came back. So a way of *gaining* a page cannot be forgotten.

The user names its moments. A number dealt by one shard could be shown to another, and be answered wrongly. An unknown name gets the answer "nothing".

The cut keeps only which pages it saved, and whether it still owes them.

## Cost

By arithmetic, for extents of 256 KiB, summed over the nodes. A B-tree's slack can double these. An extent that several nodes hold counts for each.

| | For an extent | 240 GB | 2 TB |
|---|--:|--:|--:|
| Always: its state grows from 72 bytes to 80 | 8 bytes | 7 MB | 61 MB |
| For each moment, at most: every extent is watched anew after it | 16 bytes | 15 MB | 122 MB |

The last cut's moment gains entries only for extents that are protected ahead of their readers. A miss copies 8 more bytes in and out, and looks nothing up.
Under callgrind, the protocol alone took 9,716 instructions for each write miss among three nodes before, and 9,654 after, over 20,000 misses.
A cut looks each extent up twice more. Nothing was timed: the host was too busy.

## Proof

The simulator notes a moment at every cut and every protection ahead, and keeps two of each. After every event it asks that node about every page and moment.
A page that is said to be unchanged must have had a frame then, have the same words now in its frame and in the oracle, and not be writable.

In 5,000 seeds, with 21,553,279 events, every count of a rare path was the same as before the change, the 2,594 cuts that reused a snapshot among them.
Answers were checked 394,435 times for a copy, and 1,028,512 times for a page that was unchanged since some moments and not others.
Three seeded bugs are new: `later-moment-misses-a-change`, `dropped-copy-stays-watched` and `marker-is-watched`. The simulator caught them, and ten older ones in the code that moved.
Remembering moments gives the model checker more states where there are cuts: `only-changes-are-saved` went from 112,438 to 405,819, and `cut-in-a-transfer` from 4,595 to 4,947.

## For the next user

- Noting a moment protects nothing. Do it in a cut's pause, which covers every page with a frame, or after `track_writes` on the extents that matter. Forget it when done.
- The answer is about this node's frame. A page that moved here unchanged counts as changed, and so does one with no frame, or a split one.
- One store ends the watch of all the extent's writable pages, so that it costs one fault.
- "Unchanged" does not say that the page was owned then, or that its mapping or its file is the same. A survivor must check those for itself.
- The checkpoint is the only user so far, so only the simulator has had several moments at once.
- `note_unprotected`, for huge frames, is not in the simulator. It ends every watch in its extent.
