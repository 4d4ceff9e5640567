# Freed blocks pile up behind a thread that has lost its core

**Found by** the gate, beside a load.

**Showed.** `large_heaps_are_within_15_percent_of_glibcs` had 584 MiB against 497.

**Cause.** One thread at a time empties a sleeping owner's inbox. If it lost its core there, the others went on filling the inbox, and took new memory meanwhile.
With that thread held for half a second, the peak was about 880 MiB in 8 of 10 runs.

**Fix.** A thread that finds over 16 MiB waiting, and 2 MiB more for each heap, waits for the arena and empties the inbox itself. A large heap is allowed a sixteenth more. The peak was then at most 542 MiB in 20 runs.

**Cost.** Such a `free` waits. Not timed.

**Test.** `freed_blocks_do_not_pile_up_behind_a_thread_that_has_lost_its_core`, in the allocator's tests.
