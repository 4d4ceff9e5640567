# Saving a mapping undid other processes' writes

**Showed.** Two tasks filled their own slices of one file through shared mappings. At its exit ours put the old bytes back over the other's.

**Cause.** A page counted as changed if it differed from the file as that now was.

**Fix.** The origin keeps each page's *baseline*: what it held when it was read for a writable shared mapping, or last saved. A page that equals its
baseline is not written. If another process has changed the same page, only the bytes that differ from the baseline are. A baseline is one byte for a
page that repeats it, a copy for up to 8 MiB of other pages, and beyond that a hash. Checkpoints hold them.

**Test.** `tests/bugs/cases/shared-mapping-reverts-others-writes`, and the tests in `crates/origin/src/files/mapped/baselines.rs`.

**Cost.** The launcher and each checkpoint hold up to 8 MiB more, and the launcher about 2% of what has been touched in such mappings. Making a shared
mapping writable drops its pages. If both sides change a page of which only a hash is left, either version would lose data, so the job halts and names
the page. A store that leaves a byte as it was read is not seen, so it does not replace what another process has written there since.
