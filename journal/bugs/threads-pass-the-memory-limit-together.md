# `threads-pass-the-memory-limit-together`

**Found by** a model that tested the core and wrote none of it.

**Showed.** under its own limit of 1 GiB, eight threads leave a barrier and each maps 600 MiB. Linux grants exactly one. Here several hold theirs at once, in silence, with status 0.

**Cause.** `check` (linux/src/memory/limits.rs:59) counts the mappings, and the caller maps later, with nothing held between. So each thread counts without the others' requests. `SetHeadroom` can also write an old count over a newer one. Read, and it fits the control.

**Open.** A fix was built: under a limit, each call counted and mapped in one turn. The case then held in 8 of 8 runs.
It was taken out again, since [1,024 threads under a limit of 240 GB took 62 s in place of 0.7](threads-crawl-under-a-memory-limit.md), and assemblers set such limits. Being granted too much is the lesser harm.
A turn only for the recount would miss what others have spent and not yet mapped. To reserve those bytes would count a mapping twice for a moment, and refuse what Linux grants.

Left to try: have a recount wait until all that was spent has been mapped, and hand its turn to one waiter at a time.

**Test.** `tests/bugs/cases/threads-pass-the-memory-limit-together`.
