# Starting nodes, stopping a job, and scripts around a binary

The users have Slurm or ssh, no root, and a time limit. Figures are from one 32-core host that was heavily shared (a load
of 150 to 300), with Slurm 22.05 and sshd on loopback. None of this has met a real NFS or Lustre, or Slurm's cgroups.

## One `srun` or `ssh` for each node

The launcher runs `tessellate hired-node` there, writes the key to its standard input, and reads back a port. The daemon ends at
the end of that input, and the kernel kills `srun` or `ssh` with the launcher. So no key is ever in a file or on a command line, and
nothing has to clean up after a launcher that was killed.

One `srun` for all nodes was only reasoned about. It is cheaper at a thousand nodes, but it cannot start when the allocation lists
a node that has since been lost, and it shares no code with ssh. The price is a process and a step for each node.

## SIGTERM and `srun`

I assumed that it was enough for daemons and workers to ignore SIGTERM, and for `srun` to inherit that. The requeue test
passed. A test that holds the last checkpoint up for 2 s showed that this was only half true. When Slurm itself ends the job, the step
lives on. When something signals the whole process tree, as Nextflow does, `srun` kills its step and the checkpoint is
lost. It takes signals with `sigwait`, which an ignored disposition does not stop.

Killing `srun` and leaving its step would need another lifeline (only reasoned about). Instead the launcher holds the one thread that is in `sigwait`
still, with `ptrace`. That leans on how `srun` is written, so it is allowed to fail: the job then goes on from its previous checkpoint.

`--signal=USR1@600` goes to the steps and not to the script, so daemons report signals to the launcher. SIGTERM counts only when most
of them get it, since a machine that shuts down sends it too, and that should cost one node and not the job.

## Checkpoints that outlive the allocation

A new epoch must fence half of the old stores, and a requeued job may have none of the old machines. Three designs were reasoned through:

| | |
|---|---|
| Copy to the shared file system at the stop | Nothing is left after a stop without warning, which is the usual preemption |
| Local stores, and an archive in the job's directory | The safest, but the archive must stand in for a quorum. That changes the commit protocol and its model |
| **Put the stores themselves in the job's directory** | A store already caches nothing, and obeys its fence whichever daemon serves it. A later launcher just has the old directories served again |

The third changes no protocol. It has two costs. Both copies are on one file system, so "two machines" is only as good as that is;
`--store` gives two disks instead, and gives up moving freely. And the fence needs locks that reach between machines, so
each daemon checks that it cannot take a lock which the launcher holds. The archive is the next step if one wants both.

One shortcut had to go. A successor skipped waiting for leases if all the old stores answered, because their daemons had ended
the old workers. A newly hired daemon proves no such thing. So only a launcher that stops cleanly, and says so in the record, spares its successor the wait.

## When the same command must not go on

`resume` trusts its user; a rerun cannot, because everything around it has started again too. Each of these would have ended
in status 0 and a wrong answer, and is now refused: `< other-file`; an input pipe that had been read to its end; `| gzip > out`, which would have
got only the tail. Nor is a last checkpoint taken while a child runs, since the same signal may have cut that child's output short.

Stopping the real `megahit` found one more. The signal killed the script, which was reading the binary's standard error. The binary died of
SIGPIPE, so the job counted as finished and its checkpoints were deleted. Now runs are stopped before their script, and a program
that fails during a stop keeps its last checkpoint.

## Finding the binary inside a script

`megahit` and `wtdbg2` both call their binaries by absolute path, so a shim on `PATH` sees nothing. Of the rest, only `ptrace` was built:

| | |
|---|---|
| `LD_PRELOAD` | A second file to install, and blind to static programs |
| A bind mount in a user namespace | Often forbidden on clusters, and the file must be known beforehand |
| seccomp notification | It cannot change the call |
| **`ptrace`, for forks, execs and signals only** | It sees the file that was really loaded, and makes that process exec the launcher |

A shell loop that starts 1,000 processes took 1.96, 1.90 and 1.99 s of CPU natively, and 2.05, 1.99 and 2.03 s traced. Its wall time
on the busy host was 3.5, 3.0 and 2.9 s against 4.7, 3.1 and 3.6 s. System calls are not stopped at all.
