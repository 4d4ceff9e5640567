# `parents-write-makes-a-child-fetch-every-file-again`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A forked child looks up a privately mapped reference of 64 MiB at random. Its parent notes its progress 20 times a second with `pwrite`, in another small file that it has mapped read-only. That took a second before. Now it is not done in 40 s.

**Cause.** crates/worker/src/guest/child/space.rs:100 gives up the child's pages of all private files, code too, whenever one count for the whole node has grown (crates/paging/src/discard.rs:56). So the child never has its working set. Only read; the control fits.

**Fix.** The node remembers the last 1,024 spans that lost their clean pages, and a child gives up only its pages of those.

**Test.** `tests/bugs/cases/parents-write-makes-a-child-fetch-every-file-again`.
