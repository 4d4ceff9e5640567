# Sites: old kernels, other schedulers, and housekeeping

## The problem

A plain binary with plain files came through every kill and stop. What surrounds it did not. Most sites' kernels were turned away, only Slurm was known,
and an update of libc, a `$TMPDIR` named after the job or `<(zcat reads.gz)` each cost a stopped job all its work.

## What only the real thing showed

We expected old kernels to need a change to the README, and other schedulers a parser. No mock showed any of the following.

| Run for real | What happened | The cure |
|---|---|---|
| Linux 5.10 | It failed our trial. A write-protected install is ignored in a range that is not writable | Protect in a second step, where the trial shows the need |
| The same | Overlayfs accepts `O_DIRECT`, and then refuses the I/O | Fall back on `EINVAL` |
| The same, under emulation | `map_flags` stood still. We blamed the kernel, but tmpfs and `--link-delay 5ms` do it on ours: a mapped file's copies were dropped at every look | The looks pause after each dropping. At 1 ms that part takes 2 s and not 14 |
| Grid Engine 8.1.9 | `h_vmem` also sets the stack's limit, so the first stack took every address | The stack gets a sixteenth |
| The same | It kills the whole job if one task dies of a signal, so no lost node was survived | Start each daemon under a shell that exits with 0 |

So take what is only mocked with some doubt: PBS, Torque, LSF, RHEL 8's kernel, and the seccomp profile in a container runtime.
The first mock of RHEL 8 was also too kind. Its headers lack `pidfd_open` and `PTRACE_GET_SYSCALL_INFO` as well as syscall user dispatch.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| A library is updated | Use the new one: half of the pages would be old, and half new | The checkpoint holds the mapped libraries, once. The same command is still refused, since it may mean the new library. `resume` goes on |
| A stream across a stop | Keep all that was read: a second, uncompressed copy of the input | Keep its length and hash, and read the new stream that far |
| A new `$TMPDIR` | A link at the old name: a user cannot make one in `/scratch` | The program and all that is stored know the first name. The launcher changes paths at its edges |
| SPAdes rewrites a step's configuration | Accept the new file: a guess, which could mix two computations | If its bytes are the same the step goes on. Otherwise its files are undone and it starts afresh |
| Reaching a daemon under PBS | Its standard streams, as with `srun` and `ssh`: PBS gives a task none | It calls the launcher back. LSF and Grid Engine use the same path |
| PBS copies a log over the last | Continue, as under Slurm: a result on standard output loses its first part, with status 0 | Each log gets the output from its first byte |

SPAdes 3.15.5, stopped in its error correction and in two of its rounds, went on from a checkpoint each time and gave the native contigs.

## A stuck disk, and then a killed node

The recovery waited out the lease, and then a second for the stuck store. It now asks the stores during the lease. Seconds without progress, in three runs on four nodes of one host:

| `stuck-disk-then-loss` | Before | After | Promised |
|---|--:|--:|--:|
| The node is killed | 9.1 to 9.3 | 7.9 to 8.2 | 10 |
| The node is cut off | 9.7 to 10.0 | 9.8 to 9.9 | 20 |

Our first scenario cut the node off, and so showed no gain. There the lease has passed before the loss is known. The scenario now kills it.
