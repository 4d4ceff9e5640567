# `second-start-zeroes-a-running-jobs-output`

**Found by** a test of launching.

**Showed.** A job runs with `>out`, and has a confirmed checkpoint. Its command is given again, as when a script is submitted twice, or a user takes the job for dead. The shell empties `out`, and the run is refused: "another job is running there; wait for it". The first job then ends with 0 and no warning, and discards its checkpoint. All that it had printed is NUL bytes. Natively (NATIVE=1) both runs write the same bytes at the same offsets, and the file is whole.

**Cause.** `Heads::watch` (crates/origin/src/files/abroad.rs:116) guards the first bytes of an output only in a standby. An ordinary launcher writes on at its offset, and commits and finishes over the hole. Read, and borne out by own-standby-finishes-an-emptied-output, whose head foresees this.

**Fix.** That of [the same bug, found twice](refused-second-command-leaves-a-hole-in-the-output.md).

**Test.** `tests/bugs/cases/second-start-zeroes-a-running-jobs-output`.
