# New threads starved old ones

**Showed.** While helpers kept starting their successors, the main thread never got a core again.

**Cause.** A new thread started at the least virtual runtime, which could not rise while any new thread was queued.

**Fix.** It starts where a thread would be that had always had its share, and that rises with the time that the cores have run.

**Test.** `tests/bugs/cases/new-threads-starve-old-ones`. Also `threads_that_keep_starting_others_leave_an_old_one_its_share` in the
scheduler's tests.
