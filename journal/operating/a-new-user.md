# Trying it as a new user

## How

We made a fresh Debian 12 with `debootstrap`. It had Python, Slurm and `xz`, and no compiler, `sudo` or `man`. Slurm had a login node and four
compute nodes of four cores, each with its own host name, all on one kernel. An ordinary user was given the wheel, and typed what
[Installing](../../docs/installing.md) and [A first run](../../docs/first-run.md) say, in a real terminal. The person who typed had also written those pages, so this finds
what is wrong in them more surely than what is unclear.

It ended well. A Slurm job was requeued after 19 s, went on from its checkpoint two minutes later, and gave the native bytes. It left no directory
and no state file behind.

## What we tripped over

| What happened | What was done |
|---|---|
| After `pip install` into a virtual environment, the next line of the page gave `command not found`. | The page sets `PATH`, and says that batch jobs inherit it. |
| The first run ended with "its threads never left the first node". Eight threads fitted on one node of a 16-core machine. | The page asks for two cores on each node. |
| That run took 12 s, which is too short to watch, let alone to requeue. On whole Slurm nodes it would have been the same. | The batch script asks for one core on each machine, so it lasts about a minute and starts sooner. |
| `tessellate top`, just after `sbatch`, said that no job was running in `job`. That was the finished job of the step before. | A finished job is no longer chosen, and the message says to wait for `squeue`. |
| `status` of a stopped job gave each node 0.0 s and 0 B. | It now only names the nodes that the job last had. |
| The advice for `-np 4` came after "invalid value 'p' for '--nodes'", and that for `--hosts` after a complaint about `--key`. | Only the advice is printed. |
| `tessellate report t.htm`, a slip for `t.html`, said that no job was running there. | It says that it cannot read the file. |
| With `ulimit -n 24` a job hung for the 30 s that we gave it, and with 32 it blamed a silent node. With 128, a job of 100 nodes failed "again and again" for a minute. | The limit is checked against the number of nodes before anything starts. Jobs of 4, 32 and 100 nodes ran at exactly the limit that it asks for. |
| A Slurm job that lost a node in its first second never said which nodes it had begun with. A test found this one. | That line is now written before the program starts. |

The earlier trial's complaints about `HOST:2`, a repeated host and `--metrics 9464` had been mended already, and we saw that they still are.

We then built a new wheel at `77a9050`, and ran the pages' own commands for installing, the first run and the Slurm job again. The requeued job gave the native bytes, and nothing new went wrong.

## What it does not show

The machines shared one local file system, so this says nothing of NFS or Lustre, and Slurm had no cgroups. The requeued job was given the same two nodes again;
`a_requeued_job_goes_on_elsewhere_from_where_it_was` tests others.
