# When a command that ran ahead ends, and how

A checkpoint lets a command that writes to the program finish early. The program must not be able to tell. Five bugs showed that it could, and each came from judging a command by its shape at the feed's start: who held the pipe, and what `sh -c` was given.

## The rule

A process is *ahead* if its last write needed more room than the program has made. The tracer sees each write, and the feed keeps a history of its length, so that count is known. An ahead writer is held at its exit until every other process of its command only waits for another of them. Whoever ends before that would have on Linux too. Its forebears that are left are ahead with it, and their ends are withheld until the program has read up to that count.

So `cat big & sleep 5` is seen to end after 5 s, and `cat big & sleep 5; wait` when its output has been read.

The end is in *doubt* if a forebear stays busy for 3 s or a script sleeps again and again, if the command has set a timer, or if its output has gone through a later stage, which may buffer any amount, and that stage is not waited for too. It is withheld all the same, since a late end is one that Linux could give. If that would hang the program, a lone thread is told at once: on Linux it gets that answer or hangs too. Any other program halts after ten minutes.

| Option | Why not |
|---|---|
| Tell a blocking `wait` at once | The wrong answer that we had |
| Withhold every script's end | Hangs a program that waits for `gzip -dc >pipe &` and reads afterwards |
| Note whether the script reaped its writer | Was the plan. A shell reaps a background job while it waits for another, and a later `wait` then makes no call |
| Know a background job by its ignored SIGINT | Every process ignores it if the job was itself started with `&` |
| Start the feed only when the whole command is blocked | A program that reads steadily would never have a checkpoint |

## How it would have died

`sort` and `xz` catch SIGPIPE, tidy up and raise it again. Another program may exit with 3 instead. The tracer has such a writer `clone` itself at a write, gives the copy the signal, and lets it make only calls that touch nothing else. `unlink` and `write` seem to succeed. The writer then reaps the copy, and sees none of this.

| Option | Why not |
|---|---|
| Take it to die of the signal | A guess |
| Halt | Loses every job that peeks at `sort` or `xz`, which 0.2.0 finished |
| Give the real writer the signal at its exit | `xz`'s handler only sets a flag, which nothing reads by then |
| Copy a whole script | Its processes share pipes and know each other's pids. So [a script's status](../bugs/peek-at-zgrep-halts-the-job.md) stays unknown |

## Costs

Each write of a traced command takes one more `statx`, and one to a pipe a look at its registers. A command that polls for its writer delays a checkpoint by 3 s for each writer. A writer that tidies up is forked four times at each of up to twelve trials.
