# `large-reservations-end-at-16-tib`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** A program reserves an arena of 48 GiB for each of 512 threads. mmap gives ENOMEM, in silence, after 16 TiB, though 32 TiB more are free.

**Cause.** crates/protocol/src/mapping/zones.rs deals the upper half out in zones of 32 GiB. `map_anywhere` in crates/paging/src/mappings/client.rs tries only the caller's zones and the commons, so a larger mapping has only the commons' 16 TiB. Read, and the control agrees.

**Fix.** As a last resort, a mapping goes into a gap across the zones of all nodes.

**Cost.** A node whose zones have been taken so must ask node 0 for addresses.

**Test.** `tests/bugs/cases/large-reservations-end-at-16-tib`.
