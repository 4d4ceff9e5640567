# `idle-holder-makes-a-large-mapping-crawl`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A script makes a file of 64 MiB and maps it, as `numpy.memmap(mode="w+")` does, runs the job and waits. The program stores a header, works for 3 s, and fills the file. That took 4 s before. Now it is not done in 40 s, though the script never touches its mapping meanwhile.

**Cause.** crates/origin/src/files/mapped/copies.rs:93 makes the file direct, whatever its size, if few pages are held and another process could store to it. It stays so while that process has it mapped, at 20 µs or a round trip for each access. Only read; the control fits.

**Fix.** A file that was made direct for a poller's sake is a copy again after 1,024 accesses, unless a polled word has been seen to change.

**Test.** `tests/bugs/cases/idle-holder-makes-a-large-mapping-crawl`.
