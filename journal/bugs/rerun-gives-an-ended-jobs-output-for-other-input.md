# `rerun-gives-an-ended-jobs-output-for-other-input`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `cat a | tessellate run -- sed ... | gzip >a.gz` gets SIGTERM after the program has ended, while the reader is still taking the held output. Then the same command is given sample b. It should be refused. It ends with status 0 and no warning, and b.gz has the whole answer for a. That moment is long, since all output after the last checkpoint is released at the end. The second part needs no signal. A pipeline's reader is mistyped. The user mends that, and the input file too. The new reader gets the answer for the old file, with status 0.

**Cause.** an `Ending` holds only the status, the held output and the output files. `Driver::drive` (crates/launcher/src/driver.rs:40) hands it to `conclude_for_another` (crates/launcher/src/commit/ending.rs:55), which checks no input, program, library or stream. Read, and the control confirms that a stop before the end is checked.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/rerun-gives-an-ended-jobs-output-for-other-input`.
