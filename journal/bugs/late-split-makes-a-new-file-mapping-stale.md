# `late-split-makes-a-new-file-mapping-stale`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** Under --split-at-random, a thread stores to scratch pages, and moves a private mapping of its own file over them. It then changes the file by pwrite. A page that nothing has stored to keeps the old bytes, and the status is 0.

**Cause.** crates/paging/src/splitter/mod.rs:238 `follow` looks at the mapping (`may_follow_file`, `is_late`) before it pins the page for writing, in `prepare` and `convert`. If the mapping is replaced in between, a split that was suggested for the old one counts as a store to the new. Only read. Splits on evidence take the same path.

**Fix.** Every conversion pins its page in `Converter::pin_page`, which first makes sure that the page follows no file. It asks while the mapping is the one that it judged, and a revocation ends its wait. A join at the end of a term had the same fault, with a far longer window. To hold the revocation back instead could deadlock with a conversion that waits for room.

**Cost.** To convert a page of a private file mapping that is not here takes one more round trip. A conversion that is given up half way leaves the records of its parts.

**Test.** `tests/bugs/cases/late-split-makes-a-new-file-mapping-stale`.
