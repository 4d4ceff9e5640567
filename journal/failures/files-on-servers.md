# Files on servers

**The problem.** A rollback must destroy only what the job wrote. On a local disk, times and leases show [who else has written a file](files-beside-others.md), or has it open.
On a server they show neither, and the code took a file to be the job's alone unless something said otherwise. Each fix closed one way in. Two losses were still open, and two more had no case.

## The rule

| Option | Why it was or was not taken |
|---|---|
| Never cut a file that others have written | On a server nothing shows that they have |
| Prove more, by counting the bytes that the job adds | Not built. Each write would be read back and summed. It proves nothing for `>`, a mapping, a child or over 256 MiB, so the copy is needed all the same |
| Without proof, copy first, or do not cut | Taken |

So each block that goes back with no count is copied, and on a server so is the end that is cut. A file that the job has made there is moved aside, which copies nothing.
A file that the job appends to gets a new inode, or its output is held. If neither can be, the job halts. An inode's number alone identifies no moved file.

## What it costs

One recovery, with an output on a FUSE server that had 128 MiB at the checkpoint, and 32 MiB more at the failure. The job's directory was on a local disk.
The traffic is what the server read and sent, or received and wrote, in MiB. Each figure is from one run, and nothing was timed.

| The output | Traffic in 0.3.0 | Now | Room kept in 0.3.0 | Now |
|---|--:|--:|--:|--:|
| Opened by name | 137 | 164 | 0 | 32 |
| Made since the checkpoint | 4 | 1 | 0 | 32 |
| Appended to by name | 265 | 264 | 160 | 160 |
| Given by a `>` that the script holds | 128 | 160 | 0 | 32 |
| Given by a `>` of its own, with the new inode that was then dropped | 144 | 265 | 0 | 160 |

Every recovery already read the 128 MiB, to compare them. A copy adds the undone bytes. A new inode adds all that the checkpoint has, and keeps the whole old file.
The room stays taken until the user removes what was set aside, and each recovery takes more. A job with no failure pays nothing.

## A `>` that the script holds too

So it is under dash, `timeout` and `make`. The script may write on to the old inode, so a new one would give a wrong answer.

| Option | Why it was or was not taken |
|---|---|
| Halt | Every recovery would, in one of the commonest ways to run a job |
| Hold the output, as for the script's `>>` | The program could no longer seek, and the same command would halt at an output of over 256 MiB |
| Do not cut: put the offset back, and write over | Not built. Until the job passed the old end, `fstat`, `SEEK_END`, a child and a checkpoint would see undone bytes, which is a wrong answer. And the job would write over the other's line all the same |
| Copy the end, and cut once the file has stood still for 200 ms | Kept. The line that this can lose [is lost natively too](../bugs/rollback-on-a-server-cuts-a-redirection-that-the-script-holds.md) |

## A `>` of the job's own

| Option | Who loses | Natively | Traffic and room, from above |
|---|---|---|---|
| A new inode, unless a process is seen to have the file. Built first, and dropped | [A reader on another machine, or of another user's](../bugs/recovery-on-a-server-parts-an-output-from-an-unseen-reader.md), gets half the output, with status 0 | It gets all, as it did in 0.3.0 | 265 and 160 MiB |
| Keep the inode, as when the script holds it. Taken | A line that another machine appends in the instant of the cut | The program writes over that line | 160 and 32 MiB, measured with the script holding it |

The first gave a wrong answer that Linux does not, at every recovery, to save a line that Linux loses. The second also needs no search for who has the file.
A file that the job appends to gets the new inode, and [its reader gets the later lines in the old one](readers-of-open-files.md).

## Wrong guesses

- A mapped file was thought to lack only a note that it had been overwritten. It was also exempt as a file whose users take turns.
- A lease was believed wherever it was given. FUSE gives one that no other machine knows of.
- A new inode was thought to harm only those who write on to the old one. Readers stay with it too.
- The first new inode for `>` asked only whether the parent had the file. That [parted the output from a script](../bugs/rollback-on-a-server-parts-an-output-from-its-script.md) of another user's.
- That new inode at first cost 427 MiB of traffic, since the old file was compared and its end copied, though all of it was kept.

An end that has [the sum of what the job wrote](sums-of-ends.md) has since needed no copy, so the figures for a file that is neither appended to nor given are from before that.
