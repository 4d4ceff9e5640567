# `large-block-is-smaller-than-glibcs`

**Found by** a model that wrote none of the code, testing memory and mappings.

**Showed.** A program asks for 1 MiB less 16 bytes. glibc maps such a block, and its header takes it into a further page, so 1,052,656 bytes are usable. Ours has 1,048,576. That is so for every large size 8 to 23 bytes short of whole pages. It is minor: only a program that overruns its block could go wrong, though those are whom the promise is for.

**Cause.** crates/allocator/src/classes.rs:27 adds 8 bytes to every size. A mapped block of glibc's needs 24. Read only.

**Fix.** A block that is too large for a slab gets 24 bytes of slack.

**Cost.** A page more for such sizes.

**Test.** `tests/bugs/cases/large-block-is-smaller-than-glibcs`.
