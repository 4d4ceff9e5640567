# `rerun-gives-an-ended-jobs-output-for-other-input`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `cat a | tessellate run -- sed ... | gzip >a.gz` gets SIGTERM after the program has ended, while the reader is still taking the held output. Then the same command is given sample b. It should be refused. It ends with status 0 and no warning, and b.gz has the whole answer for a. That moment is long, since all output after the last checkpoint is released at the end. The second part needs no signal. A pipeline's reader is mistyped. The user mends that, and the input file too. The new reader gets the answer for the old file, with status 0.

**Cause.** An ending held only the status, the held output and the output files, so `conclude_for_another` had nothing to compare.

**Fix.** An ending keeps the job's inputs and the hash of each stream that it read. A repeated command is compared with them by the code that does so for a checkpoint, before any output is released. Under `--binary`, a rewritten input starts the run afresh.

**Cost.** The end waits for no hash. So a large input that had none yet is accepted only if it is untouched.

**Test.** `tests/bugs/cases/rerun-gives-an-ended-jobs-output-for-other-input`.
