# Other files for a range went unnoticed

**Showed.** A program was given `'samples/s[0-9].fq'`. A sample was taken out after the stop, and the same command gave the old answer.

**Cause.** Only `*` and `?` were taken for wildcards, and those even in the name of a real directory.

**Fix.** `[` and `{` count too, and a name that exists is no pattern.

**Test.** `tests/bugs/cases/rerun-ignores-other-files-for-a-range`.
