# A spinning thread never got its word

**Showed.** On a crowded node, one load of a word that another node kept writing took up to 48 s.

**Cause.** A known spinner is kicked after 50 us, so a kick was always pending when its miss had been served. It was found not to have
moved, and gave up its core, and the word left again. The same kick made the stall guard drop its pins.

**Fix.** A kick that finds a thread at the instruction that it has just faulted on is no evidence of spinning. The stall guard steps again
after a kick, while the lease is good.

**Test.** `tests/bugs/cases/spinning-thread-never-gets-its-word`.
