# `unfollowed-child-hides-its-full-quota`

**Found by** the model that fixed [the same for the spare log](child-that-clears-up-hides-its-full-quota.md).

**Showed.** The same, with a child that could not be followed.

**Options.** Halting only where a quota may be was built first. It leaves a refused `fallocate` on any disk, and it has to guess at NFS, ZFS and overlays. Halting only at a child's bad status misses a script that clears up.

**Fix.** Such a child may not run while the job holds any room, unless `TESSELLATE_TRUST_ROOM=1` is set. Where that is known beforehand, the job halts before the child is logged, so `resume` needs no `--rerun-children`.

**Cost.** A job that runs `sudo`, a container or `io_uring` in a child needs the variable once it has a checkpoint. So does any job with children on a machine that forbids `ptrace`.

**Test.** `tests/bugs/cases/unfollowed-child-hides-its-full-quota`.
