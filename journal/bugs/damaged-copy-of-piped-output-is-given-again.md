# `damaged-copy-of-piped-output-is-given-again`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job that prints down a pipe is stopped. One block of a file in its directory then reads as zeroes, as after a disk's fault or a bad restore. The same command should give the right output or be refused. It sends 4,096 zeroes in place of 700 lines, and exits 0.

**Cause.** The output that went out before is kept once, in undo-*/piped-1, with no checksum. Only its length is checked (crates/streams/src/archive.rs:36), and crates/streams/src/spool.rs:100 reads it as it is. Confirmed by the place of the zeroes. The undo log and its kept copies do have checksums.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/damaged-copy-of-piped-output-is-given-again`.
