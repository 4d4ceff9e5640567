# Clusters as they are: NFS, cgroups, two networks and containers

## The problem

Every test had used local disks, one network, and a Slurm without cgroups. A real site has NFS for everything, limits each job's memory, keeps its fast network under another name, and delivers programs in
container images. Our documents said that NFS and cgroups were untested, which is honest, but it was where Larkspur's first run would have been.

## A site in a virtual machine

The kernel that we develop on has no NFS. `scripts/test-site` therefore boots Debian's, under emulation, and builds a site inside it: the kernel's NFS server, Slurm with cgroups, and three nodes.
Each node has its own network namespace, which gives it its own NFS client with its own caches. The mounts cache for an hour and not a minute, so that a stale cache fails a test every time and not by luck.

**The first job did not start, and there were six bugs in all.** We had thought about `link` and about locks, and those were right. We had not thought about the following.

| What NFS or Slurm does | What happened | The cure |
|---|---|---|
| A client remembers that a name is absent | A node that had looked for the job's directory before it existed refused to use it. `status` never found the job | Ask the server again, with `statx`, for each directory on the way |
| The same | **A new launcher did not remove a file that was made after the checkpoint**, since it thought that there was none. The program then appended to it, which is a wrong answer with status 0 | The same, for every name in a restore, and before each check of the epoch's link |
| A file that is deleted while open is renamed to `.nfs0000...` | We took that for its name, and for a hard link. A job with a temporary file could not recover | Such a name counts as none |
| The same | Every job ended with a warning, and left its directory behind | See below |
| Only a file that is open for writing can be locked | A dead daemon's drafts would never be removed, and a dead launcher was taken to be alive | Open them for writing |
| The launcher and its `srun`s share the first node's cgroup | With a limit of 420 MiB, the kernel killed that node's worker | Leave 512 MiB, or half, if 15% is less |

The wrong answer was found by reading, and its first test passed without the fix. The file was one level below a directory that had changed, so the client looked again by chance. Two levels down, the line is written twice.

To remove the job's directory, we first pointed each of our descriptors into it at `/dev/null`. That took `unsafe`, and it did not work, because a thread that waits in `accept` holds the control socket whatever becomes of its number.
Now the launcher executes itself again if the removal fails, which closes everything, and tries once more.

About the memory we guessed wrong twice. The first kills were mostly the test's own doing, since its temporary file was in a `/tmp` in memory, which counts against the cgroup. Next we blamed unwritten NFS pages. But the kernel's report
at a kill showed 12 KiB of those, and a launcher of 84 MiB beside a worker of 346. The runtime's share does not shrink with the node. The change matters only below 3.4 GiB a node.
Now a heap of 384 MiB, which is killed natively under a limit of 380, gives the right answer on three such nodes with no kill. That is one run, under emulation.

The origin's own tests were run on NFS too, by hand. All but two pass. One takes `flock` and `fcntl` locks on one file, which conflict on NFS for any program. The other is the random model of file operations, which compares
directory listings and so sees the renamed files. With those hidden from it, it found the mistake about hard links above. It still fails, in a step where a paused launcher on the same client has a deleted file open. The restore
then cannot remove that file's directory, and sets it aside with a warning. We left that, since nothing is lost. It has [since been run again](../reviews/suspicions.md#the-origins-random-model-of-files-on-nfs).

## Containers

The launcher opens all of the program's files, so it must be inside the image. The nodes need nothing from it. But the launcher also starts the nodes, with `srun` or `ssh`, and a bioinformatics image has neither.

- **Bind Slurm into the image**, as MPI users do. That needs the site's libraries, settings and munge socket to work in someone else's distribution. We could give no recipe that would hold.
- **Resolve the program's paths under the image's root ourselves.** We would have to mount images and imitate the container's binds, and the program's children would run outside.
- **Start the daemons by hand, and use `--hosts` inside.** That needs no code, but loses the stop at Slurm's warning, and the requeue on other nodes.
- **Leave a process outside.** This is `--container`. The launcher starts an agent, and then executes the user's container command on itself. The agent finds the hosts and keeps the daemons.
  It is about 200 lines, and knows nothing of any container program.

We built only the last. The tests use bubblewrap, under Slurm and over ssh. By hand, SKESA in an image that Charliecloud entered gave its native answer on two nodes. Debian 12 has no Apptainer, so that example is marked as untested.

## The network, and etcd

With `--interface`, each daemon finds its own address, since only it can see its interfaces. Nothing else had to change, because every connection is made to a daemon. The test counts the bytes that a host
receives on each of two virtual networks: over 1 MiB on the chosen one, and under 10 KB on the other.

For etcd over TLS, the HTTP library's default would have brought in a second library of cryptography, with a large C build. We gave it `ring`, which the nodes use already. It panics if the key does not go with the certificate, so we check that first.
