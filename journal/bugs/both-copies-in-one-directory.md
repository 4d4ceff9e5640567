# Both copies were in one directory

**Showed.** Under Slurm or a host file, a checkpoint was called committed with both copies on the machine that serves the job's directory.

**Cause.** Each node's store was in that directory unless `--store` was given, and each passed for a machine.

**Fix.** Those stores stay, and are still the job's roll, so a requeue on other nodes works as it did. Each daemon also serves a *mirror* in `/var/tmp` or `/tmp`. A node sends its second copy to the next
node's mirror, and the leader counts all stores in the directory as one machine and all mirrors as another. The mirrors are chosen afresh by their room before each checkpoint.
With no disk the job is refused, and `--job-dir-is-replicated` gives the old way. The heap's size is not known at the start, so disks that are too small for the nodes' whole memory get a warning with the size that fits,
and a refusal only if `--memory-per-node` asked for more.

A job that may move to wholly other nodes cannot tell its old mirrors so. They are then byte for byte those of a job that never moved. So `--from-copies` takes their word only if the user's state file
names no later checkpoint, or with `--trust-copy`. The recovery model has mirrors, the loss of the directory, and that check.

**Test.** `tests/bugs/cases/both-copies-in-one-directory`, [`either-copy-lets-a-job-go-on`](either-copy-lets-a-job-go-on.md) and [`no-disk-for-the-second-copy`](no-disk-for-the-second-copy.md).

**Cost.** Twice a node's memory on its own disk, a second port, and twice as many stores to mark at each commit. The shared file system takes half of the writes and room that it did. The record has two new fields.
Under Slurm, former nodes keep their mirrors until the site cleans them, and `remove` may wait 90 s for the nodes. Each job leaves a closed ledger of a few bytes on each node.
A full checkpoint of 1 GiB on four hosts of one machine, with one disk under all, took 2.1 to 2.3 s, and 2.4 s before. An empty one took 0.08 s either way.
