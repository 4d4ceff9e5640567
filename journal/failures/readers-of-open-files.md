# Others who hold a job's file open through a rollback

**The problem.** A rollback can take an inode from its name: it removes a file that is new since the checkpoint, it replaces a file that is appended to when it cannot cut that safely,
and a takeover replaces every written file. A process that has the old inode open then reads a part of the output and a clean end. The file at the name is right.

## No design serves everybody

On a server nobody can list a file's readers or appenders, or keep them out. A rollback that must take an end off has four choices, and each has a victim.

| Choice | Who loses |
|---|---|
| Cut in place | Another machine's line that arrives in the instant of the cut. That is lost data |
| A new inode | Whoever reads the old one |
| Hold the appends until a checkpoint | Everybody who follows the log, by up to ten minutes. The job and its children must be shown the held bytes |
| Halt | Every job that keeps a log on a server, at every lost node |

A takeover has only the second and the fourth, since the earlier launcher may wake inside a `write`.

## What was tried

| Option | Result |
|---|---|
| Fill the old inodes again when the job ends | Built once, and never merged. It took three rounds of fixes, and each bred a narrower case. A file that was renamed and deleted gave its reader another file's bytes. What the script adds after the job reaches only one of the two inodes |
| The same, and give the old inode its name back | The same attempt. Whoever had opened the new inode meanwhile then missed what the script added |
| Write over the undone end, and never cut | Not built. `fstat`, reads, children and checkpoints would all need a false length, and a shorter second run needs the cut after all |
| Give every new file its old inode when the job makes it again, as a second native run does | Not built. It empties a finished file under a consumer that is half way through it, which is right today |
| **The same, only for a file that the job was still writing** | Taken. Its reader had only a part, so nobody is worse off, and there is only ever one inode |
| **Append the job's later lines to the old inode of an appended file, as they come** | Taken. It follows the file and not its name, and changes no name and no byte that is there, so it has none of the first attempt's faults |

## The rule

- A new file that the job was still writing is put by, if a lease says that somebody has it open, or if it is on a server. The `open` that makes its first name again, after as many others as before, gets it, empty.
- A new file that the job had closed stays whole for its readers. If one that we can see still has it when the job opens its successor to write, the job halts.
- An appended file's old inode [gets the job's later lines too](../bugs/recovery-on-a-server-parts-a-log-from-its-reader.md), while the launcher lives.
- For the rest, [a failure wrongs such a reader natively too](../bugs/takeover-parts-an-output-from-its-reader.md), and it is a stated limit.

## How close the native twin is

| Reader | Natively, after the same failure | After a second run too |
|---|---|---|
| Of a file that is appended to | A part and a clean end | Lines twice |
| Of any file, if it reads while that goes back | The same | A mix of the two runs, or a part |
| Through a takeover | The same, and neither command gives 0 | Right, if the program opens the file with `O_TRUNC` and the first run is really dead |
| Unseen, of a closed new file to which the job later adds | The same | Right, likewise. On NFS ours gets `ESTALE` if it is on another machine |

So in the last two rows a second native run can do better than we do. Only a halt at every takeover, and at every reopening on a server, would match that.

## A wrong guess

That the open case was about servers. The same happened on a local disk to any file made since the checkpoint, which is most outputs.
