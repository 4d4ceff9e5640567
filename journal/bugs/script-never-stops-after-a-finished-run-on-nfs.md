# `script-never-stops-after-a-finished-run-on-nfs`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** a `--binary` script has its jobs on NFS. One run finishes, and the next is stopped. That saves its checkpoint, but the command never ends, and only SIGKILL ends it. So a batch script cannot requeue itself, and idles to its time limit. It was first seen with megahit in a real Slurm. The kernel's real NFS 4.2 (Linux 6.1) gave the same in 2 of 2 runs.

**Cause.** The launcher executes `tessellate sweep` from a thread that is not traced, so the wrapper heard of no end, and waited for it for ever.

**Fix.** The wrapper forgets a launcher when its first thread ends.

**Cost.** None.

**Test.** `tests/bugs/cases/script-never-stops-after-a-finished-run-on-nfs`.
