# A write to a mapped file undid another process's answer

**Showed.** Another process wrote over bytes that the program had just written, and they came back.

**Cause.** The save that follows a write took any difference from the file, in the written bytes, for a store of the program's.

**Fix.** That save carries the bytes that were written, and only a difference from those is a store.

**Test.** `tests/bugs/cases/write-to-mapped-file-undoes-others-answer`, and a test in `baselines.rs`, since the case's small file is now [direct](mapping-misses-other-processes-stores.md).

**Cost.** A write to a large mapped file sends its bytes once more.
