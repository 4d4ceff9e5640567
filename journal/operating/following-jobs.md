# Finding a job, and following it from the login node

## The problem

A trial by a new user found that a run said neither what it had nor what it used, that nothing listed stopped jobs, and that every command
wanted the path of a directory whose name is a hash. While mending that we found something worse. `tessellate status` reached the job through
a Unix socket in its directory, and such a socket does not work across machines. So on the login node, which is where a Slurm user sits, it
reported a healthy job as `halted: the launcher is gone`.

## Where the list of jobs comes from

These options were reasoned about, and the last two were built together.

| Option | |
|---|---|
| Ask Slurm, with `sacct` | It knows nothing of ssh jobs, many sites keep no accounts, and it cannot say whether a checkpoint is still there |
| Keep a database in the home directory | Locks on NFS are where such things break, and it would be a second opinion on each job's state |
| Look in `./.tessellate` | It needs nothing new, but misses the job that you left in another directory last month, which is the one that fills the disk |
| **Keep one small file for each unfinished job, which only points to its directory** | The directory stays the one authority. There was already such a file, as [a witness](../failures/stops-and-old-directories.md), so no new state was added |

A command without a name takes the only job that it could apply to, here or else anywhere. `remove` never guesses, and `jobs --remove-older-than` has no
default age, because a stopped job's checkpoint may be days of work.

## Reaching a job from another machine

| Option | |
|---|---|
| Have the launcher listen on TCP, with a token in its directory | Every command would work. But login nodes are often firewalled from compute nodes, and it is one more door into a process that runs with the user's rights |
| Run the command on the launching machine through `srun` | It is slow, works only under Slurm, and fails when the allocation is busy starting steps |
| **Have the launcher leave its status in the directory every 2 s** | It needs only the file system that the job needs anyway. It serves `jobs`, `status` and `top`. The commands that change a job say which machine to run them on |

A note counts as fresh for 90 s, because an NFS client may show a file as it was a minute ago. So from another machine a killed job looks alive for that long. Nothing
depends on this for safety: `resume` and `remove` still watch the job's record.

## `top`

The first `top` printed a table with escape codes, and we had argued that it needed no library because it took no keys. With a thousand nodes it
does need them, to scroll and to sort. It now draws with `ratatui`. The same drawing code makes the text for `--once`, so there is one layout and not two.
The keys, the job's figures and a checkpoint's answer each come from a thread of their own. A paused launcher can take 40 s not to answer, and
`q` must work meanwhile.

A node's bar shows computing cores, and then cores that stand idle while a thread waits for a page. The two parts differ in shape as well as colour, so
that they survive a pipe and colour blindness.

## The help and the site

`run --help` had 251 lines. We tried no shorter wording of all of them, since half are for our own measurements. It now shows the fifteen everyday options
in 35 lines of 80 columns, and `--help-all` has the rest. A new option is hidden there unless someone adds it to a list, and a test holds the size.

The site is built by MkDocs. mdBook would have kept to Rust, but it leaves out every page that its table of contents does not name, and we have eighty journal pages
that are only linked to. MkDocs also checks every link and anchor. The Markdown files stay where they are, so they still read well in the repository and in the packages.
