# `script-never-stops-after-a-finished-run-on-nfs`

**Found by** a model that tested pipelines under Slurm and over ssh, and wrote none of the code.

**Showed.** a `--binary` script has its jobs on NFS. One run finishes, and the next is stopped. That saves its checkpoint, but the command never ends, and only SIGKILL ends it. So a batch script cannot requeue itself, and idles to its time limit. It was first seen with megahit in a real Slurm. The kernel's real NFS 4.2 (Linux 6.1) gave the same in 2 of 2 runs.

**Cause.** on NFS a finished launcher executes `tessellate sweep` (crates/tessellate/src/venue.rs:135), from a thread that is not traced. So the wrapper hears of no end for that pid, and keeps it among its launchers. crates/wrap/src/lib.rs:116 and `end_script_if_due` then wait for it for ever. Confirmed by strace of the wrapper.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/script-never-stops-after-a-finished-run-on-nfs`.
