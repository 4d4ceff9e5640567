# `snapshot-of-the-last-moment-repeats-lines`

**Found by** a check of a record against the promises.

**Showed.** The job's directory is on a volume of its own, and its output on another. A snapshot of that volume is taken while the job runs. The job appends 100 lines, its launcher is killed within 2 s, and the volume goes back. The stores and the state directory stay. `resume` appends the lines again, and gives 0.

**Cause.** The witnesses hear of the record's revision only every 2 s, and a change to a file does not advance it. So the old undo log passed for whole.

**Fix.** Before each change, the log's new length is noted in a state directory on another file system: the user's, or else the machine's (`log/tally.rs`). A shorter log halts the job.

| Option | Verdict |
|---|---|
| Tell a witness before a generation's first change | A snapshot can fall between any two records |
| A new revision for each record, told to the stores | Not built. It is two more syncs and a round of the nodes for every temporary file |
| Doubt the last 2 s after every kill | Every killed launcher would cost halts and copies |
| One `pwrite` outside, with no sync | Taken. A note that is lost says less, and nothing false |

**Cost.** That `pwrite`, beside each sync of the log. A launcher on another machine sees only the note in the user's state directory, so the 2 s remain for it if the same snapshot has taken that back.

**Test.** `tests/bugs/cases/snapshot-of-the-last-moment-repeats-lines`.
