# `snakemakes-piped-step-is-refused-in-a-new-tmpdir`

**Found by** a model that tested the clients and wrote none of them.

**Showed.** Snakemake runs `tessellate run -- tool | gzip >{output}` in a PBS job, which has its own $TMPDIR. The run stops. The next submission is refused: "has another $TEMPDIR". The user has set no variable.

**Cause.** Snakemake exports TMPDIR's value as TMP, TEMP and TEMPDIR. With a pipe, crates/launcher/src/parameters/mod.rs:27 counts scratch directories. The control confirms it.

**Fix.** The scheduler's `$TMPDIR` does not count in a variable's value, as it does not in an argument.

**Cost.** None.

**Test.** `tests/bugs/cases/snakemakes-piped-step-is-refused-in-a-new-tmpdir`.
