# Running ahead kept room for every guess

**Showed.** Under constant eviction a worker's own memory [grew for as long as we watched](../scale/main-job-in-miniature.md). After a minute of the stand-in, a counting `malloc` found
54 MiB of one worker's 147 in the lists of ways not taken.

**Cause.** At each branch on an unknown value, a run saved all the registers, which is 320 bytes. A run can have 100,000 instructions, and its list is kept for the next. So each interpreter,
and there is one for each core, grew whenever it met a longer run than before. A loop with a guess in every third instruction took it to 20 MiB, which is 640 MiB on 32 cores.

**Fix.** Only the last 512 are kept. Four workers then had 69 to 83 MiB allocated after that minute, where they had 97 to 147.

**Test.** `a_long_run_of_guesses_keeps_little_memory`.

**Cost.** A run cannot go back to an older guess, which can only lose a prefetch. The stand-in had 889,000 remote faults, against 728,000 and 813,000 in two runs before. A run on smaller nodes had 984,000. We made too few runs to tell whether that is noise.
