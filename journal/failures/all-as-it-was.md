# The same command goes on only if all is as it was

## The problem

[A repeated command](reruns.md) was held to what the job saw, with exceptions that guessed what a difference meant:

| Guess | What it cost |
|---|---|
| A thread that has not moved on since its look is waiting for that name | [An optional file used for half of the work](../bugs/rerun-takes-a-brief-part-for-a-wait.md), while [Java's real wait](../bugs/java-that-waits-for-a-file-is-refused.md) was refused |
| The job's name counts only if a file is named after it | [Another sample's answer](../bugs/parameter-from-the-jobs-name-gets-anothers-answer.md) |
| What goes from a directory that has lost files before was collected | [A deleted output that stayed missing](../bugs/engines-deletion-passes-for-a-collectors.md) |
| A new front of the old length is a banner, and the job's lines go behind it | Five wrong answers, such as [an old result that came back](../bugs/scripts-empty-front-goes-back-to-an-earlier-one.md) |

Two rounds of fixing these one at a time did not converge. Each fix of a wrong answer refused a job that had gone on, and each fix of that refusal let a wrong answer in.
The two sides make the same system calls, so no observation tells them apart.

## The options

| Option | Outcome |
|---|---|
| Better guesses | The two rounds above. They left 13 wrong answers of this kind open |
| Refuse every difference, and leave the rest to `resume` | Only reasoned about. Every script that waits for a file would have to be edited, as would most of our own cases, and Canu could never go on |
| Refuse every difference but those that the user names | **Chosen.** All 13 hold |

`TESSELLATE_IGNORE` is read only when a command is checked, so the user can add the word that a refusal has just named. It excuses variables, and what the job learnt by looking at a name.
It never excuses bytes that the job has read: to go on would then mix two inputs for certain.

The promises `held-to` and `awaited-file` could not be kept together with `no-known-wrong`. `all-as-it-was` and `declared-word` replace them.

## What it costs

Eight cases that went on now meet a refusal, and six that were open as lost jobs are now the documented behaviour. Each checks the refusal and the way on.

Of the same 140 random draws of `scripts/campaign-reruns`, 91 went on and 49 were refused with the guesses, and 86 and 54 with the rule's prototype. None was wrong either way, so the draws do not reach the bugs above.
With the finished rule, 140 new draws from seed 52000000 gave 86 that went on, 54 that were refused, and none wrong.

It saves a thread that has looked for a file in vain two readings of its CPU time at each later call, and the first such look no longer ends every loan. Neither was timed.

## What the prototype got wrong

- It compared a directory with our clock, and allowed 2 s after the job's last record. A script that tries again at once stages its inputs within those. The checkpoint now saves the directory's own time.
  So a job that is killed after it has changed such a directory again is refused, and needs `resume`.
- It still took [a name that went](../bugs/file-that-went-during-the-run-passes-for-a-wait.md) for one that the job had waited for.
- In a file that is our log too, it knew the job's undone lines [only by their length](../bugs/front-as-long-as-the-undone-lines-is-cut-off.md).
- A declared name could only appear. [Canu's flag](../bugs/canu-cannot-go-on.md) changes its time.
- A word such as `go` [excused everything](../bugs/declared-file-is-still-held-to-its-bytes.md) for a job below a directory of that name.

## What still guesses

`tracker/losses.rs` still asks whether files were already going from a directory. That only decides whether a stop takes a checkpoint, or keeps the one before, which has the file.
Whichever it keeps, the same command is refused if that lacks a taken output.

The outboxes in `rollback/src/tracker/losses.rs` stay for that reason. By reading, without them each stop beside a busy collector would give up its checkpoint, and make again what had been shipped since the last.
That breaks the promise `stop`, which `stop-beside-a-busy-shipper-loses-its-work` checks. A wrong guess costs no answer, since the same command is refused while any taken output is lacking.
