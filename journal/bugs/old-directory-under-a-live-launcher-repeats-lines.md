# `old-directory-under-a-live-launcher-repeats-lines`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** The job's directory is backed up after a checkpoint. The program then appends one line to each of two files. Five seconds later the directory goes back to the backup, while the launcher lives. So it would if a file server failed over to a replica that lags, or if the directory were copied to another disk and switched over. The job should halt. It goes on, and says nothing. Then a node is lost. The rollback finds an undo log without those appends, so both lines are there twice, and the status is 0. The stores had heard of a later revision. With FAULT=launcher the launcher is killed instead, and a plain `resume` gives the same wrong files.

**Cause.** crates/launcher/src/record/keeper.rs:155 takes any record that names this launcher for its own late swap, even one of a lower version, and writes its present revision over it. crates/launcher/src/witness/mod.rs:134 renews the seal without looking whether it is broken. So within 2 s the old directory looks up to date. crates/launcher/src/commit/opening.rs:191 checks nothing in a live launcher's recovery. Read, and the outcome fits.

**Fix.** A launcher gives the job up if its record's version has gone down, if the seal that it wrote is broken, or if the undo directory's stamp is lower than one that it wrote. It looks before it renews any of those, and before each restore, so the directory still looks old to whoever comes next.

**Test.** `tests/bugs/cases/old-directory-under-a-live-launcher-repeats-lines`.

**Cost.** The job halts, where a checkpoint at once could have saved it.
