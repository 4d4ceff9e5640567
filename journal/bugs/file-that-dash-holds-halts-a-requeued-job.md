# `file-that-dash-holds-halts-a-requeued-job`

**Found by** the model that wrote [engines-outlast-a-night](engines-outlast-a-night.md).

**Showed.** A recipe of `make` has `RUN >draft`. The node with the batch script is lost, and Slurm requeues the job. The run halts with 125, and keeps its checkpoint.

**Cause.** dash opens a command's redirection in its own process. The earlier launcher may still be alive on the lost machine, so the file needs a new inode, and `restore/given.rs` gives none to a file that the parent has open.

**Fix.** The script's `>` has just emptied the file, so the run removes its name, notes which launchers may have that inode, and halts. If the job was requeued, it asks Slurm to do that again. The script then makes a file that no earlier launcher has, and the job fills that in place (`restore/parted.rs`).

| Option | Verdict |
|---|---|
| A new inode for the job alone | `RUN >FILE` and `{ RUN; more; } >FILE` leave dash with the same descriptors, and the second would lose `more` |
| The same, if the text of `sh -c` shows one command | It mends only recipes, and no script that is a file |
| Hold the output, so that a late write has the same bytes at the same place | The program could no longer seek, and only 256 MiB come back after `>` |
| Part the name from the inode, and run the script again | **Taken.** It guesses nothing, and serves every shell |

**Cost.** A second wait in the queue. With `exec`, or for one command under bash, there is none. A file with other hard links still halts the job.

**Test.** `tests/bugs/cases/file-that-dash-holds-halts-a-requeued-job`.
