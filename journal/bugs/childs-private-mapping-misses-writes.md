# `childs-private-mapping-misses-writes`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked child reads a private, read-only mapping, changes another page of the file with `pwrite`, and reads that page. Natively it sees the new byte. Here it sees the old one, with status 0. It misses its parent's writes too. Nobody stores to any mapping, so this is not private-mapping-misses-unsaved-stores.

**Cause.** crates/linux/src/memory/shared_files.rs:110 follows only private views. A child's are kept as Sharing::Forked (worker/src/guest/child/areas.rs, make_room), and its runner caches 64 KiB around each fault. Only read.

**Fix.** A child's private mappings lose their clean pages together with the program's, and its runner drops its pages of files before it next runs. A child's calls also bring news of other processes' changes.

**Test.** `tests/bugs/cases/childs-private-mapping-misses-writes`.
