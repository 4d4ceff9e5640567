# A page that was split stopped following its file

**Showed.** Threads read one word of a private mapping while `pwrite` changed another. After some dozens of writes the page showed no more of them.

**Cause.** The page kept coming back with only other parts changed, so it was taken for falsely shared. A split fetches it for writing, which counts as a store.

**Fix.** When pages are dropped because their file has changed, the evidence for splitting them goes too.

**Test.** `tests/bugs/cases/split-page-stops-following-its-file`.
