# `copy-from-a-visited-page-stalls-for-seconds`

**Found by** a test of interpreted code.

**Showed.** threads claim a slot under a mutex, store to it, unlock, and then copy it to an array of results that the main thread has filled. Each such copy of 4 KiB by a thread of another node stands still for about 2 s, with idle cores and links, and so does its next. With default options and a heap that fits no node, the job keeps being gathered and spread, and takes 15 to 18 s for the control's 5. With PLACEMENT=spread it collapses: 2,036 of 6,400 tasks in 41 s, nearly all by node 0's threads, and the rest would take ten minutes. Natively one core needs 7 s. `--visits never` has no stall. b4c7a0cb has them too.

**Cause.** read, and confirmed by a trace, which has 40 of "visit undone: called back" for each stall. The `rep movs` misses at its source, which visitors have stored to, so it visits. Its store is to a page that is neither lent nor beside the word, so `claim` in crates/visit/src/bytes.rs will not withdraw that (`belongs_to_section`), and says that it is lacking. With no step done, that is an objection. `remedy` in crates/worker/src/visits/host.rs sends an errand for the page, which the host has already. That succeeds and changes nothing, again and again, until the thread calls back after 40 ms. `travel` in traveller.rs then makes all its MOST_ATTEMPTS, and notes no failure, so nothing is learnt.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/copy-from-a-visited-page-stalls-for-seconds`.
