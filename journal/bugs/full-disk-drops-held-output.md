# A full disk dropped held output

**Showed.** While the undo directory was full, piped output was thrown away, and the job ran on to a certain halt. Piped input got a false end.

**Cause.** Bytes were taken from the pipe before it was known that the spool had room, and the failure was never cleared.

**Fix.** The newest bytes of a spool stay in memory until the disk has taken them. Meanwhile the program waits, with a warning, and a checkpoint is asked for, which frees the spool. The program also waits while its reader is 64 MiB behind what is committed. A release that fails is tried again at the next commit.

**Test.** `tests/bugs/cases/full-disk-drops-held-output`, and the test in `streams/spool.rs`.

**Cost.** A fast program can be held back by a slow reader, as natively.
