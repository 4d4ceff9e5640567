# `emptied-file-halts-at-a-childs-old-store`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** A forked child parses a scratch file in place, in a private mapping, tells its parent that it is done with it, and works on. The parent empties the file. Natively, and here before, the status is 0. Now the job halts: "a file that a child has mapped and changed has been cut short".

**Cause.** crates/worker/src/guest/child/space.rs:103 writes the child's pages back as soon as a file has changed, and crates/worker/src/guest/child/cache.rs:95 halts since they are past its end. Only read; the message and the control fit.

**Fix.** The pages that are past the end of their file are dropped.

**Test.** `tests/bugs/cases/emptied-file-halts-at-a-childs-old-store`.
