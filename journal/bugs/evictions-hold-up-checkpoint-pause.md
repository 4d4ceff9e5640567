# Evictions held up a checkpoint's pause

**Showed.** On a full node with a link of 25 MB/s, a checkpoint stopped every thread for over 20 s.

**Cause.** The evictor offered pages faster than the link carried them, several times as many as had to go. The pause waits for every page
in flight.

**Fix.** Offers are bounded, as in [the false lack of memory](slow-link-false-out-of-memory.md). And while links drain before a pause, a
node takes offers only from one whose threads are stuck.

**Test.** `tests/bugs/cases/evictions-hold-up-checkpoint-pause`. The pause is now 13 ms there.
