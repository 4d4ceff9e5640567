# `feed-holds-up-the-writers-sibling`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** One `system` starts two writers of named pipes: `gzip -dc`, and one that first builds an index in a file. The program reads the index and then the reads. Natively, and here before, that takes 4 s. Now it stands still, in silence. By the code that lasts 10 minutes.

**Cause.** crates/origin/src/files/observed.rs:65 holds the act of any process under the writer's tracer until the program has read the writer's pipe (feeds/ahead.rs:76). The sibling does not have that pipe, and would never have waited for it. Only read; the control fits.

**Fix.** Only the writers, their ancestors, those before them in a pipeline, and what they all go on to start are held. A held call is turned into a short sleep and made again, so the tracer goes on serving the others.

**Test.** `tests/bugs/cases/feed-holds-up-the-writers-sibling`.
