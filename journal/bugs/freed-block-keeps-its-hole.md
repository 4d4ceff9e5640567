# `freed-block-keeps-its-hole`

**Found by** a model that wrote none of the code, testing leads in the core.

**Showed.** A program unmaps part of a block of 8 MiB, and frees the block. With glibc that is a mapping of its own, and the program ends with 0. Here the next block has the same addresses and the hole, and the program dies of SIGSEGV.

**Cause.** As for freed-block-keeps-its-mapped-file: crates/allocator/src/runs.rs:164 gives a freed run out again without mapping it afresh. Confirmed by the control.

**Fix.** As for [freed-block-keeps-its-mapped-file](freed-block-keeps-its-mapped-file.md): a run whose mapping the program has changed is mapped afresh when it is freed.

**Test.** `tests/bugs/cases/freed-block-keeps-its-hole`.
