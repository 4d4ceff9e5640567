# A retry kept the shell's offsets

**Showed.** Where the shell held the redirections, a retry wrote after a run of zeroes, or missed the start of its input. After a recovery, the next command read lines again.

**Cause.** Only content was undone. The first offsets were known only to the launcher that had seen them, and a checkpoint forgot that an input had been given.

**Fix.** The offset of a given descriptor is logged before the job first moves it after each cut, and goes back with the files. An input is restored into the given descriptor if that is still the same file, and nobody else is moving it.

**Test.** `tests/bugs/cases/retry-keeps-the-shells-offsets`, and `an_offset_goes_back_only_if_the_job_has_moved_it` in `crates/origin`.

**Cost.** A new kind of record in the undo log, and one more sync for each such descriptor and checkpoint.
