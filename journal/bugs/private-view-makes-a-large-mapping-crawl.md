# `private-view-makes-a-large-mapping-crawl`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The program maps a file of 64 MiB privately and read-only to check its header, and keeps that one page. Then it maps the file shared, and recodes each byte. That took a second before. Now it is not done in 40 s: at 20 µs an access it needs most of an hour, and a GB half a day.

**Cause.** crates/linux/src/memory/shared_files.rs:111 makes the whole file direct if any private mapping overlaps it, and files/mapped.rs:92 keeps it so for as long as that exists. Only read; the control fits.

**Fix.** Such a file becomes a copy after 1,024 accesses, as any does. Its private mappings then lose their clean pages, and the origin bars reads for them. A thread that needs one makes the file direct again first, and a call saves the copy first.

**Test.** `tests/bugs/cases/private-view-makes-a-large-mapping-crawl`.
