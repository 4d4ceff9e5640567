# `own-limit-on-file-size-is-not-enforced`

**Found by** a model that went through the suspicions that had no case.

**Showed.** The program lowers its own RLIMIT_FSIZE, which only earns a warning. Its writes pass the limit, with no EFBIG and no SIGXFSZ, so its files differ from the native ones.

**Cause.** crates/linux/src/process/resources.rs only stored the limit.

**Fix.** The origin holds each write, copy, `truncate` and `fallocate` to the limit of its caller, and the thread raises the signal. A process with a limit is lent no file to write.

**Cost.** Each write to a file that is not on loan looks the limit up.

**Test.** `tests/bugs/cases/own-limit-on-file-size-is-not-enforced`.
