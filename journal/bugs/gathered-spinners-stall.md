# `gathered-spinners-stall`

**Found by** the gate: `placement::the_same_holds_through_checkpoints` waited a minute for its last phase.

**Showed.** Run by hand beside a load, that phase took about 30 s in place of one, in 1 of 34 runs. With clocks in the guest, one sleep of 20 ms took 21 s, and a delay loop of under 1 ms took 25 s.

**Cause.** A log of the scheduler's decisions, and its code, gave four.

1. An earlier phase had made three threads *leaders*, which queue at the head. One that had used a whole slice let one other thread go first, but that could be a leader too.
2. The rest then ran only by the rule for those that have waited 500 ms. [Each checkpoint set their ages to zero](checkpoints-starve-the-end-of-the-queue.md).
3. A thread that was found at a `PAUSE` got 50 µs in each round, however long the round. A delay loop ends only by running.
4. After a stop, the kick that had called for it was still pending. So such a thread was found at its `PAUSE`, and gave way, before it had run at all.

**Fix.** If leaders have all the cores, one that has used a slice queues behind another kind of thread. A spinner's turn is a sixteenth of the mean of those that it has waited for, and at least 50 µs. A stop counts as a wait, after which a kick proves nothing.

That test had a second slow tail, of up to 18 s. Its guest took the job for gathered whenever its six live short threads were on one node, as they are when that node is slow. It now looks at the last six that were made.

**Cost.** Spinners can waste a sixteenth of one core of a crowded node.

**Test.** `tests/bugs/cases/gathered-spinners-stall`, and `makers_that_compute_do_not_keep_the_core_among_themselves`.
