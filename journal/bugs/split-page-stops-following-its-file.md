# A page that was split stopped following its file

**Showed.** Threads read one word of a private mapping while `pwrite` changed another. After some dozens of writes the page showed no more of them.

**Cause.** The page kept coming back with only other parts changed, so it was taken for falsely shared. A split fetches it for writing, which counts as a store.

**Fix.** When pages are dropped because their file has changed, the evidence for splitting them goes too. A page of a private mapping is split at random, or ahead of a striding thread, only by a node that may write it already.

**Test.** `tests/bugs/cases/split-page-stops-following-its-file`.

**Cost.** Threads that stride through a private mapping of a file, or through initialised data, must mostly fight over each page before it is split.
