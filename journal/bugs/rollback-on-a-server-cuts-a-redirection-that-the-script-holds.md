# `rollback-on-a-server-cuts-a-redirection-that-the-script-holds`

**Found by** a model that fixed its neighbours.

**Showed.** A job's standard output is on a file server, and was given by a `>`, whether its script holds that too or not. Another machine's first line reaches the server just before a rollback's cut does. It is in no file.

**Cause.** The script would write on to the old inode, and readers would stay with it, so the file keeps that. Its end is copied, and it is cut once it has stood still for 200 ms.

**No fix.** After `>` a program's next write goes over whatever others have appended: `natively-a-redirection-loses-anothers-line`. So this is worse than Linux only if the program would have written no more.
A far longer window, all the time that the job takes to catch up, [is closed](job-writes-again-over-anothers-line-on-a-server.md). The instant of the cut is not:

| Option | Result |
|---|---|
| Hold the output until a checkpoint | Built, for every `>` on a server. This case then held. But a job that had printed 300 MiB and was stopped was refused its command for good, and a program that seeks to fill in a header failed with `ESPIPE`. Both finish today, and are far more common |
| Take the file's name away during the cut | Not built. It would pass this case, and help nobody on NFS, where a client opens a name that it remembers without looking it up |
| A new inode | Built once. [It parts the output from its script and its readers](../failures/files-on-servers.md) |
| Write over the end, and never cut | Not built. Every look at the file would need a false length, and a shorter second run needs the cut after all |
| Halt | Every job with a `>` on a server would, at every lost node |

**Test.** `tests/bugs/cases/rollback-on-a-server-cuts-a-redirection-that-the-script-holds`.
