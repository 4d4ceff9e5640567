# `binary-that-starts-itself-is-not-spread`

**Found by** a model that wrote none of the code, testing real programs and public reports.

**Showed.** `mmseqs easy-linclust` writes a shell script, replaces itself by it, and that runs `mmseqs` once for each step. Under `--binary 'mmseqs-*'` only the first, idle run becomes a job. Every step is its child, and runs natively on the launching machine, with no checkpoint. The warning says "add --binary mmseqs-avx2", which was given. No option spreads it. The case has a small program of the same shape, whose step tells whether it is in a job.

**Cause.** The script was loaded into the first run's job, whose children the wrapper does not follow.

**Fix.** A run that replaces itself by a script or a shell ends its job there. The launcher then becomes that script, and the wrapper follows it again (`origin/src/process/hand_back.rs`).

**Cost.** Such a script runs natively, so `--binary` must name what it starts. A run that has children, or a pipe of its own, still keeps the script in its job.

**Test.** `tests/bugs/cases/binary-that-starts-itself-is-not-spread`.
