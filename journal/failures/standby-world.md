# What a standby may take for the launcher's

**Problem.** A node that took a job over looked each new path up on its own disks. Five cases showed a wrong answer or a leak with status 0, such as
`standby-answers-without-the-launchers-inputs`. Only two directories were compared, by inode number and birth time, in which cloned disks agree.

| Option | Why not |
|---|---|
| No standby by default | It is promised. |
| Compare the inode of each mount's root | Clones of one image agree. |
| A file as a token in every file system | Most cannot be written. One in the working directory changes what the program lists. |
| Take every network file system for shared | Two machines may mount different exports at one place. |
| Decline unless all mounts are shared | The root never is. |

**Chosen.** The launcher's brief is the token, so it proves the file system of the job's directory at no cost. Other mounts count if they name the same server and export.
That alone was the first version. It would have cost any job on two FUSE or BeeGFS mounts its standby, and the promise check too, whose machines share several disks. So where the command
names a place on a further file system, a directory there gets an extended attribute as a token.
Each name on a path is checked as it is used, since a link on a local disk may differ too. Only a deputy pays for that. Nothing was timed.

A shell looks for a command in directories that are local, and mostly lack it. So the brief lists those of `$PATH` and `$LD_LIBRARY_PATH`, and a name that both machines lack is the same on both.
The system's own files are taken on trust, as `resume` on another machine takes them. Two versions of `/usr/bin/sort` are not told apart.

**Cost.** A program that uses `/tmp` after a takeover halts, though that would often have been harmless. A new file there cannot be told from a result.

## Ideas that were dropped

- *A checkpoint whenever the job is taken back*, to lose no work. The user's script may just have emptied or removed the job's files, and that checkpoint would keep the damage.
- *The output's length shows that it was emptied.* The next write restores the length. Its first bytes are compared instead.
- *The daemons tell a killed launcher from a lost one.* Not if all of them are cut off when it is killed. A process beside the launcher can, and it is a shell so that `pkill tessellate` spares it.
