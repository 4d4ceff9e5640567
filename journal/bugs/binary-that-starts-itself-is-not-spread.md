# `binary-that-starts-itself-is-not-spread`

**Found by** a model that wrote none of the code, testing real programs and public reports.

**Showed.** `mmseqs easy-linclust` writes a shell script, replaces itself by it, and that runs `mmseqs` once for each step. Under `--binary 'mmseqs-*'` only the first, idle run becomes a job. Every step is its child, and runs natively on the launching machine, with no checkpoint. The warning says "add --binary mmseqs-avx2", which was given. No option spreads it. The case has a small program of the same shape, whose step tells whether it is in a job.

**Cause.** a run that is diverted (crates/wrap/src/lib.rs:150) becomes a launcher that does not know the `--binary` names, so its children are never diverted. crates/report/src/run.rs:165 gives its advice whatever the options. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/binary-that-starts-itself-is-not-spread`.
