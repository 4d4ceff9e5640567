# `threads-pass-the-memory-limit-together`

**Found by** a model that tested the core and wrote none of it.

**Showed.** under its own limit of 1 GiB, eight threads leave a barrier and each maps 600 MiB. Linux grants exactly one. Here several hold theirs at once, in silence, with status 0.

**Cause.** `check` (linux/src/memory/limits.rs:59) counts the mappings, and the caller maps later, with nothing held between. So each thread counts without the others' requests. `SetHeadroom` can also write an old count over a newer one. Read, and it fits the control.

**Fix.** Under a limit, `admit` counts and maps in one turn, for all five calls. `MREMAP_DONTUNMAP` is counted too.
To reserve the bytes instead would count a mapping twice for a moment, and refuse what Linux grants. To stop the other threads would cost far more.

**Cost.** In a program that has lowered one of these limits, calls that add memory take turns, and each makes up to three more round trips.

**Test.** `tests/bugs/cases/threads-pass-the-memory-limit-together`.
