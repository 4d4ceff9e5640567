# `damaged-copy-of-piped-output-is-given-again`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job that prints down a pipe is stopped. One block of a file in its directory then reads as zeroes, as after a disk's fault or a bad restore. The same command should give the right output or be refused. It sends 4,096 zeroes in place of 700 lines, and exits 0.

**Cause.** The copy of the output had no checksum, and only its length was checked.

**Fix.** A checkpoint has the hash of the copy. A new launcher checks that first, and drops a copy that differs, so the same command is refused. The copy of a scheduler's log still has no hash.

**Cost.** The copy is read once more on going on. A field in format 4.

**Test.** `tests/bugs/cases/damaged-copy-of-piped-output-is-given-again`.
