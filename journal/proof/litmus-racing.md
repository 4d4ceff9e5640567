# Making litmus threads race, cheaply

## The problem

A litmus trial proves something only if its threads overlap. A trial is two or three instructions
long: about 100 ns on one machine, and a few page misses (0.1 to 3 ms each) on a cluster. The same
unmodified binary has to race at both scales, and a million trials should take minutes.

To measure racing, the enumerator has a third model in which whole threads run one after another.
A trial *raced* if its outcome is outside that model. This undercounts overlap, but it cannot be
faked. A run in which nothing raced fails.

## Options

Native runs of 200,000 trials over all 59 tests, with 4 threads and three seeds each. x86-TSO allows
552 outcomes in all. The machine (32 cores, Intel) was heavily shared at the time.

| How threads start a trial | Time | Raced | Not SC | Outcomes seen |
|---|--:|--:|--:|--:|
| A `pthread_barrier_wait` before each | 11.7-12.3 s | 1,636-1,868 | 0-4 | 388-399 |
| A barrier every 64 trials, then run freely | 1.6-1.7 s | 2,535-2,655 | 3-9 | 416-422 |
| A timetable on the clock | 1.8 s | 10,492-11,313 | 426-447 | 438-452 |
| Timetable and skew | 1.9-2.0 s | 9,729-10,435 | 348-412 | 411-437 |
| Timetable and gaps | 1.9-2.0 s | 22,256-23,299 | 135-175 | 539-541 |
| **Timetable, skew and gaps** | 1.9-2.0 s | 22,625-23,119 | 160-169 | 539-542 |

- *Timetable*: one start time is published for 64 trials, and each thread watches the clock. That
  causes no memory traffic. The length of a slot follows how long roles took in the round before.
- *Skew*: each thread starts a random time into the slot.
- *Gaps*: in half of the trials, a countdown in a register separates a thread's accesses.

A spinning barrier was only reasoned about: on a cluster it would cost several misses a trial on
one contended page, and release the threads one miss apart, in an order that the protocol chooses.

## What we chose, and a wrong guess

The last row. We expected skew to matter most. Natively it adds nothing, presumably because reading
the clock is about as noisy as a trial is long; gaps are what find the rare outcomes. Skew stays for
clusters, where a miss is far longer than that noise and the nodes' clocks are offset. That part is
reasoning, not yet measurement. Gaps more than halve the store-buffer outcomes, since a buffer
drains during one, so half of the trials have none.

A million native trials took 5.4 s in two guests, and saw all 552 outcomes.

## Two things that keep the check honest

- Each trial's values count from a base of its own. With plain 0 and 1, a copy left over from an
  earlier trial would often look like an allowed outcome.
- The model is chosen from the command line, never from what was observed. With a stand-in launcher
  that merely executes the guest, and so gives x86-TSO, both bounded runs that expect sequential
  consistency failed, at trials 57 and 1,118.

As a check that the timetable adapts, a native guest with a 250 us sleep put at the start of every
role ran 10,000 trials in 6.7 s, and 3,167 of them still raced.
