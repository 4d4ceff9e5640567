# `output-in-a-new-tmpdir-is-refused`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A script writes a header to $TMPDIR/out, and has the job append to it. The job is stopped, and the script is submitted again with a new $TMPDIR. It is refused with 125: "descriptor 1 must be that same file, or an empty one". The advice is to discard the job, or `--stdout-is-log`.

**Cause.** `move_of_scratch` looked for the directory in the arguments and redirected inputs, but not in redirected outputs.

**Fix.** A repeated command always moves the job to the scheduler's new `$TMPDIR`, whatever names it.

**Test.** `tests/bugs/cases/output-in-a-new-tmpdir-is-refused`.
