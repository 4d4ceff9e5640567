# `driver-that-catches-sigterm-makes-its-marker`

**Found by** the model that studied all known wrong answers.

**Showed.** A script that has threads, catches SIGTERM and ignores the status makes its marker past a stopped run. The next submission gives 0 with 30 of 60 lines.

**Cause.** Such a process is left to tidy up after SIGTERM, as an engine must be.

**Open.** To kill it would kill Snakemake with its lock held and half an output in place. [Natively](natively-a-driver-that-catches-sigterm-makes-its-marker.md) it makes the same marker at a time limit. A halt or a refusal has no native twin, but reaches it in the same way.

**Test.** `tests/bugs/cases/driver-that-catches-sigterm-makes-its-marker`.
