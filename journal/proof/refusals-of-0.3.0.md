# Each refusal and halt that 0.3.0 added

Its changelog listed all of these, in 105 rows. A user meets each as a message that says what to do, so the changelog now has only those that call for something beforehand, and
[the manual](../../docs/troubleshooting.md) has the messages. This is the whole list, as it was. 0.4.0 replaced most of the rows on scripts by [one rule](../operating/ending-a-script.md).

- **Slower:** a large read takes one more round trip. Each `open` ends the loans for writing, and saves the stores to large shared mappings. A checkpoint reads all of a written file that is locked, edited in place or on a network file system.
  Commands are traced in a job without a directory too, so one that makes very many calls is far slower: name it with `--binary`.
  If a program's code has `rdtsc`, as any static glibc program's does, or it generates code, [each fault and call costs more](../linux/counters-and-core-numbers.md) on several machines.
  Saving a large shared mapping costs a fault for each page. It is slow while it is also used privately, or by another writer. A checkpoint commits no sooner than 1 s after a command has ended.
  A store reads back the first 4 MiB of each new file. An overwrite in an older file costs two reads and two small writes more. A file on standard error takes its room twice.
  On tmpfs, overlayfs, FUSE or ZFS, [a shared mapping that another user can write](../../docs/children.md) is compared at each `open`, `stat`, signal, or read of a pipe or of a file that has just changed, at 0.3 s for each GiB held. Map a copy that only you can write.
  Each write to a file on standard error waits for a sync, which took 0.7 ms on a local disk. For very many lines use a pipe, or `2>&1`. Visiting threads leave a fifth of node 0's time to its own.

| When a job starts | What to do |
|---|---|
| A [kernel that may lose a store](../../docs/installing.md) is refused. That includes 6.1.129 and later 6.1, as in Debian 12 | Update it, or set `TESSELLATE_TRUST_KERNELS=1` if it has the fix |
| CPUs of two vendors are refused, also across a stop | Use one vendor's, or set `TESSELLATE_MIX_CPUS=1` |
| A key that others can read is refused | `chmod 600` it |
| A `--store` in memory is refused | Move it to a disk. For a trial, give the node `--trust-store` |
| Another command is refused in the `--job-dir` of a failed program that kept its checkpoint | `remove` that job |
| `adopt` needs `kcmp`. It refuses `O_ASYNC`, another limit on file size, both ends of a named pipe, an output that has only other names, and a thread with a user, directory or descriptors of its own | Use the same `ulimit -f`, or `run` |
| `adopt` keeps threads pinned and `no_new_privs` set, and killing the adopted process halts its job | Widen its mask first, with `taskset -ap` |
| A program that is adopted in a directory that it has made has its job kept further up, with a link in the usual place | `--job-dir` |
| An `RLIMIT_CPU`, `RLIMIT_FSIZE`, `RLIMIT_AS` or `RLIMIT_DATA` that the program lowers is enforced. The job halts if our allocator's heaps are what passes it | Raise the program's own limit. `--no-allocator` has `malloc` fail as on Linux |
| A System V segment that still has its key outlasts the job, as on Linux. A later job that wants the key halts | `ipcrm -M KEY` |
| A command is refused in a directory whose unfinished job has changed files and is missing from its record | `remove` that job |
| A `--job-dir` that has a `status.json`, `live.json` or `seal` of yours is refused. So is one that `remove` is clearing | Choose another, or wait |
| A job warns if no node could take it over | Share its files, or add `--no-standby` |
| A job compacts an etcd that holds nothing but jobs' records | To keep the history, store any other key there |

| In scripts | What to do |
|---|---|
| Under any scheduler, a [batch script](../../docs/launching.md#batch-scripts) cannot end with 0 while one of its runs is stopped, halted or refused. So `run ... \|\| fallback` fails, and so does a script that resubmits itself and exits 0 | `--script-checks-status` |
| A script that goes on past such a run is ended if it reads or moves what that has written, but for standard error, or removes its inputs outside `$TMPDIR` | `--script-checks-status` |
| Every `make` above such a run gets SIGTERM, and deletes the half-made target | Run `make` again |
| A stopped pipeline's readers have their 20 s, and then get SIGTERM without seeing the end | Give the same command, or `resume --output-received N` |
| Under `--binary`, a run that is refused, halts or is killed stops its script. A hang-up or SIGINT gives 129 or 130 | |
| Under `--binary`, a run that replaces itself by a script runs that natively | Name with `--binary` what that script starts |
| A stop takes no last checkpoint within 1 s of a failed write or a terminal's end, or if an output may have been deleted since the signal | Use a warning signal. Put `trap : TERM` in a Snakemake rule |
| Under `--binary`, each run has a key of its own below that of `--record` | `resume` a run that 0.2.0 left |
| On one machine, held output is released after 15 s to a process that also writes the program's input. The job cannot then go on after a failure or stop | Bring a second node back |
| A batch script that is sure to end with 0 past an unfinished run is ended before its next step. After a halt or refusal, a pipeline's readers do not see the end | End with a failure, or add `--script-checks-status` |
| One that is not shown to heed an unfinished run is ended before it changes a file, calls a server or starts another run. Any is ended before it makes the file by which its text skips that run | End with the run's status, or add `--script-checks-status` |
| Outside a scheduler, a recipe of `make` that does not look at the status gets SIGTERM when its run is unfinished, also behind `timeout`, `;` or `\|` | `--script-checks-status` |
| A stop takes no last checkpoint if the program has seen an output gone since the signal, or has made it again | Use a warning signal |
| Under a shell, a run that Ctrl-C has stopped dies of SIGINT, so its script ends. `$?` is still 130 | `trap : INT` |
| A run is also guarded after `setsid`, once its parent has ended, and after `exec` if a child of the script reads its output. That reader is ended with an unfinished run, as is `tee` after `exec > >(tee log); exec tessellate run ...` | `resume --output-received N`. `--stdout-is-log` spares the reader |
| A script that ignores an unfinished run is ended before it writes to a file that it has open, or makes a marker such as `$s.done` | Check the status, or add `--script-checks-status` |

| The same command is refused | What to do |
|---|---|
| With another `umask`, another kind of redirection, a `<` file at another offset, or other bounds of its array. So is a requeue | `resume`, or give it as it was |
| If an input that the job rewrote or removed is new, or a name that it looked for has come or gone. A requeue is held to those names too, and to what children read | `resume`, or `remove` the job |
| If the program ran on after its pipe's reader had gone, or the copy of its piped output is damaged | `resume` |
| If the job's directory was on a disk that is not mounted, or is a backup that holds an earlier job | Mount it, or put the newer one back |
| Without the pipe that was its input. Another offset counts before the first checkpoint too | Give it as it was, or `resume` |
| If a file has appeared, and the thread that looked for it has since computed for 0.25 s, or started or woken another | `resume` |
| For another value of a variable that only begins like those of LSF, PMIx or Open MPI | `env -u NAME` |
| From a third directory of submission, or under another job name with another `>` file | Submit it as before, or `resume` |
| If a listed name has changed in kind, an input that it read through a link or a rename has changed, or a file that a child read and wrote has grown | `resume` |
| If a `user.*` attribute that it read has changed, a lock file of a kind that it has had is there, or an output was deleted in the two minutes before its checkpoint | `resume` |
| Under another job name, if one of its files is named after the job | `resume` |
| If a file that it has edited or moved has neither its first bytes nor those that it left, or a link or edited file that it removed is back | Move that file away, or `resume` |
| Before the first checkpoint, if a file may be either the job's own work or a new input | Move it away, or `resume --keep-new-files` |
| If a link that the job took now leads elsewhere, an input that it had edited is empty, or a script has begun anew a file that it appends to and has read | `resume` |
| If a script's new result in front of the job's output has another length. One of the old length stays, but not in front of `>>` before the first checkpoint | `resume`, if need be with `--keep-new-files` |
| Before the first checkpoint, if an input that the job had changed or removed is now empty or is missing from a new directory, or if a link or directory may have been made by a command or an earlier release | `resume` begins with the old input. After `remove`, the script begins with the new |

| When a job goes on | What to do |
|---|---|
| It halts if both it and another process have changed a file that it locks, maps or edits in place, such as a database | Move that file away |
| It halts if a child's output or a file that it moved has gone or changed, if a lock was lost and others have changed its files, or if a mount point above them is empty | Put that back, or `resume --keep-new-files` |
| It halts if another step is writing to its `>` file, and its own end cannot be taken out | Go on once that step has finished |
| It halts if its script shares its output file, and an earlier launcher may be alive on another machine | Remove `launcher-*` from the undo directory once that has gone. Redirect on the `tessellate` line itself |
| A signal from outside is repeated by a new launcher too. The job halts if its receiver is gone, or ends first | Do not send it again. `--reset-connections` goes on without it |
| It halts if its note of released output is empty | `--output-received N` |
| The same command removes again an input that the job had removed or moved, if it has been staged again with the same bytes | |
| On NFS, a rollback gives a `>>` output a new inode, and keeps the old one | Delete that once you have read it |
| A `--binary` run that starts afresh no longer removes the files of the one before | Have the script remove half-made files |
| The same command moves a job to a scheduler's new `$TMPDIR` | Stage its inputs there again |
| `resume --from-copies` does not take a job that still has a sound directory | Name it with `--job` |
| It halts if it has had a [lock that may guard other files](../../docs/files-and-failures.md), and others have rewritten one that must go back, or hold that lock | Go on once they let go, or `resume --keep-new-files` if the lock does not guard it |
| It halts if others have cut or replaced an older file that it writes, or if its rows and theirs are mixed in a database and its log | Mend or move that file, and `resume --keep-new-files` |
| It halts while others use a file that must be removed or get a new inode, or keep appending to its standard output on NFS | Go on once they have finished |
| It halts if it has written to `/sys` or `/proc` since its checkpoint | Make such settings before the job |
| With `--reset-connections`, a recovery halts after it has closed a Unix connection on which the job had sent | See that the peer has not kept half of something, and `resume` |
| A rollback overwrites with spaces what the program has since written to a file on standard error | To keep every line, use `2> >(cat >>log)` |
| A directory or store without its `seal` counts as a copy. With no witness left, a new name in a working directory on another file system halts a resume | `resume --trust-copy` |
| `--trust-copy` is refused while the original's launcher lives on this machine. If the copy has the original's name, it kills that launcher | End that launcher |
| `--from-copies` needs `--job` for a job that your state directory does not know, and `--trust-copy` for one that still awaited the other of its two nodes | Add the option |
| A plain `resume` leaves a drained host out | `join` it, or give `--hostfile` |
| It halts if others have cut a file that they and the job appended to, or have added to a listed directory while its `mkdir` lock was free | `resume --keep-new-files`, or move the file away |
| It halts if it reads a deleted file that another process has open to write | `resume --keep-new-files` goes on with a copy |
| It halts if both it and others have written to a deleted file, if another job's rollback has cut its lines from a shared file, or if others have added to a listed directory while its lock file was free | `resume --keep-new-files` |
| With no witness left, it halts as it makes a name in a listed directory where a file of yours has appeared while it was stopped | `resume --trust-copy` |
| A `cp -al` copy of a job that an earlier release stopped counts as a copy | `resume --trust-copy` |
| A file of up to 1 MiB that the job has renamed, and others have then removed, comes back with a warning. A collector sees it twice | Have the collector pass over repeats |
| If the file on standard error has been emptied, as by `2>FILE`, the program's earlier lines are written to it again | |
| `resume` of an adopted job halts at piped input, or if an output is redirected to another file | Add `--input-since-adoption`. Name the old file, or add `--stdout-is-log` |
| On a network file system, if it has written over its output and no count is kept, as beyond 256 MiB, a rollback first sets aside the blocks that go back. It halts if they do not fit | Make room, and `resume`. Delete the copy if nobody else wrote |
| It halts if a file that it had moved is back at its old name, or if, on NFS, a log that it has written since the checkpoint seems to have been rotated | `resume --keep-new-files` |

| While it runs | What to do |
|---|---|
| After a node has taken over, the job halts at a path that is not shown to be shared, such as `/tmp`, or at a command that cannot be traced | `resume` on the launching machine. Keep its files and `$TMPDIR` on a shared file system |
| A node declines to take over if its groups differ, or the job has written to an unshared disk. `standby.log` says why | `resume` |
| The first same command after a node has finished the job gives its status, and does not run it | Give it again |
| A standing daemon that gets SIGTERM stays until each job has drained it or taken a checkpoint | Send a second |
| A job halts if its directory is replaced by an older one | Put the newer one back, or `resume --from-copies` |
| A job halts if its System V shared memory key is in use | Wait, or `ipcrm -M KEY` |
| `munmap` and `execve` detach a segment. A job halts at `shmat` if the program has moved or replaced that segment's memory, or if a forked child has unmapped it. A second `shmat`, a child's too, is refused while the first has lost rights, as for a guard page | Let go of it by `shmdt` |
| A job whose child has written halts beside a stuck disk that cannot be searched, or if that child may have met a quota that we helped to fill | Mend that, and go on with `--rerun-children` |
| A job halts when it changes a name whose path is near 4,096 bytes | Work in a directory that is less deep |
| `remove` is refused while the launcher is paused | Kill the launcher |
| A checkpoint's `heap_bytes` no longer counts pages of zeroes | Use `peak_guest_bytes` |
| A refused call halts the job, unless [its failure changes no result](../../docs/compatibility.md#refusals-that-let-the-program-go-on) | If the program can do without it, set `TESSELLATE_ALLOW_REFUSALS=1` |
| A job halts if its code has `rdpid`, generated code too, and a thread is pinned or a node has a core whose number the job lacks | Turn pinning off, and give it whole machines |
| A job halts if its code names the vsyscall page, and a node forbids seccomp filters | Allow filters there |
| `MADV_DONTNEED` fails for locked pages, and `mlockall(MCL_FUTURE)` acts on later mappings, as on Linux | |
| A job halts if it uses a private view of a large shared mapping that a forked child shares | Map the file once, or wait for the child |
| A command that has run ahead for a checkpoint is held before it changes a file or sends a signal. Its end is withheld until its output is read. The job halts if the program closes that pipe unread or signals it and the effect cannot be known, or opens such a named pipe again | `--rerun-children`, if the command may run to its end |
| Where the time of such a command's end is in doubt, a program with several threads that waits for it and reads nothing for ten minutes halts | `--rerun-children` |
| If a program leads a process group, the launcher does not, and there is no terminal, its children get a real group. SIGKILL for that halts the job | `resume` |
| A write that finds no room during a checkpoint halts the job, if its network file system has lost a write | Make room, and `resume` |
| A standby halts if others empty the job's output, or another job takes its record. A node that has taken over halts before the job or a command uses a server on loopback, or a Unix socket that is not the job's | The same command, or `resume` |
| `remove` refuses a job whose launcher fell silent on another machine | Give it there, or add `--force` |
| `fork` fails 24 threads short of `ulimit -u`. A worker waits two minutes for a thread before it halts | Raise the limit |
| A checkpoint is taken when held output takes a sixteenth of the free room | Give `--job-dir` on a larger disk |
| Checkpoints' numbers have gaps after a change of nodes or disks | Count with `checkpoints_committed` |
| `MAP_POPULATE` and `mlock` copy a private, writable mapping of a file, as on Linux, so it takes memory | Map it read-only, or add memory |
| `mremap` refuses to grow shared anonymous memory | Map the full size at first |
| A job halts if another process changes a page of a copied mapping just as the job writes or saves it | Take turns by a lock |
