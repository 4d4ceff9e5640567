# `threads-crawl-under-a-memory-limit`

**Found by** a model that tested the fixes for 0.3.0 and wrote none of them.

**Showed.** a program caps itself at 240 GB by `setrlimit`, as SPAdes does. Its 1,024 threads then map five buffers each. That takes 62 s on four cores, and took 0.7 s before 4227af23, as it still does with no limit. It grows as the square of the threads: 2.8 s for 256, 11 s for 512. Nothing is said. A regression.

**Cause.** `admit` (linux/src/memory/limits.rs:53) takes the job's one turn for every mapping, however far off the limit. Each who waits for it is in `wait_until` (origin/src/process/mod.rs:322), and every BeginTurn and EndTurn wakes them all by `notify_all`. Read, and it fits the square.

**Fix.** The turn was taken out again, since an assembler that sets a limit is the main job.

**Cost.** [`threads-pass-the-memory-limit-together`](threads-pass-the-memory-limit-together.md) was open again, and has another fix now.

**Test.** `tests/bugs/cases/threads-crawl-under-a-memory-limit`.
