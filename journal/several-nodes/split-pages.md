# Owning a falsely shared page in parts

With its threads spread over four nodes, hifiasm had about 13 of its 16 threads waiting for a page throughout its first
correction round. Its threads keep their records side by side in one array, so only one node could work at a time. No allocator
can cure that. This page is about the protocol that lets nodes own a page in parts, and about when to use it.
[translated-code](translated-code.md) is about the instructions that touch such a page.

All times here are from four nodes of four cores on half of a shared host, which was overloaded: natively, 16 threads often got
only 5 to 10 cores' worth of work done. Counts of misses can be trusted. Times show only large effects. Nothing here was
measured on a quiet host or on separate machines, apart from the racon run that is said to be.

## The protocol

I considered three designs, and built only the last.

1. **The owner lends words**, as in [delegation](delegation.md), which is at 49ee6da. It has no Shared state for a word, so it cannot
   serve a counter beside values that everybody reads. It is also a second protocol to check.
2. **The home answers "that page is split".** A request may then fail, which breaks successors: a node that has been promised
   the page after the next would wait for ever. Stale requests for parts also need a generation number.
3. **Parts are pages of another address range, and "split" is a kind of content.** The page stays in the directory, and a marker
   travels in place of its bytes. The parts of a whole page are simply unpopulated. A split or a join is one local step, taken with
   the page and all of its parts pinned for writing. No node is told, and the directory's code did not change at all.

The third needed one new rule: a discard that destroys a marker discards the parts before it is done. I first meant the page's
owner to do that while its recall waited. But other nodes would then still have markers while the parts were gone, and a
futex operation would have been passed between the two for ever.

A checkpoint joins every page first, so its format is unchanged. No node takes pages off another at that moment, so these joins may
overdraw the memory budget by a frame each.

The simulator found one mistake. A pin keeps other nodes away, but not other threads of the same node, so a page could be split under
a futex requeue that had pinned it. A split is now refused if anybody else has a pin. After that, 100,000 seeds passed, as did eleven
new scenarios of the model checker, the largest with 731,116 states.

| Seeded bug | Model checker | Simulator | Memory tester, litmus tests, splitting at random |
|---|---|---|---|
| Copied across before it is protected | caught | caught | both caught it |
| Waiters lost in a split | caught | caught | no progress; the job failed |
| Waiters not renamed in a join | caught | caught | |
| A supplier forgets the marker | missed | caught | no result from the tester; the litmus job panicked |
| Parts outlive a discard | caught | caught | |
| A futex operation ends at a discarded part | caught, by a scenario that I then added | missed | |
| Split under another thread's pin | missed | an assertion | |
| A part is given up and not revoked | | | both caught it |

With pages split at random, the memory campaign, 337 runs of conformance guests and 20 trials of the fault campaign passed.

## When to split

Each rule came from a trace of the one before it.

| Rule | Commit | What happened |
|---|---|---|
| Split any page that has cost 8 ms of waiting, on trial | 2243379 | Counters were cured. One mutex fell from 14.5 to 2.6 million locks a second, since its page spent most of its time on trial |
| Count only misses for a word that came back unchanged | 7375931 | The mutex, a ticket counter and a shared table were never split again. bowtie2 took 58,000 part misses in 30 s |
| And only if the node has missed that word before | f552b01 | hifiasm's part misses fell from 43,000 to between 6,000 and 21,000, but it got no faster: 22 to 29 s, against 18 and 22 |
| A word's first miss counts for the time that it queued | c998289 | 27,000 to 30,000 part misses, and 18, 21 and 25 s. This is the rule now |

The third rule was a wrong guess. An array with a record for each task costs a miss for each task whether it is split or not, so
I took splitting it for useless. But a whole page is held and queued for, and a part is not. One such page cost 10.2 s of waiting
whole, and 2.6 s split, for about as many misses. The last two rules are within this host's noise of each other in run time.

At first only the node that split a page judged the trial. On separate machines racon's queue pages then stayed split, with half of
all its misses, though they are truly shared. Now every node judges. At first it also had to wait half as much as before. That can
reject a large gain: a node whose threads go from waiting 75% of the time to 45% does more than twice the work. A fifth less now suffices.

A calm page cannot be told from one that is split well, since neither causes misses. So a split has a term, which doubles up to 8 s.

## What else mattered

- A load that is followed by a store to its page is served as a store. That guess carried over to parts, and had readers take
  read-only words from each other. Parts now learn separately.
- A part's residence no longer grows, unless it is a mutex. I first tried growing it only for threads that came back at once, but once a
  hold is longer than the gap between uses, every thread does.
- One thread that was slow to get its core kept a counter pinned until the kernel's next tick, 4 ms later. A part may now leave
  once any of its waiters has resumed. I did not find out whether only the host's load delays them.

## Results

All with `--placement spread`, and 16 threads.

| | Native, 4 cores | Whole pages | Split pages |
|---|--:|--:|--:|
| hifiasm, first correction round, one run each | | 18.0 s | 6.6 s |
| hifiasm, first index, the same runs | | 20.6 s | 7.7 s |
| minimap2 | | 13.6, 13.9, 15.6 s | 11.0, 11.8, and stopped at 19 s |
| bowtie2, 20,000 pairs, one run each | | 28.3 s | 29.8 s |
| bwa | | stopped at 70 s | stopped at 70 s |
| Counters 8 bytes apart, 20 us of work, thousands a second | 197, 199, 198 | 89, 145, 168 | 446, 733, 744 |
| The same with no work, millions a second | 839, 1,038, 941 | 691, 703, 696 | 1,026, 975, 1,026 |
| 1 ms tasks from a counter on the stack, a second | 3,827, 3,879, 3,887 | 2,889, 2,860, 2,725 | 2,282, 3,224, 6,955 |

With the default placement hifiasm took 17.8 to 25.4 s with split pages, 18.9 to 32.1 s without, and 21.9 s natively on four
cores. On this host that shows no gain for the whole run.

## What falls short

- **Counters with no work** cause no messages, but their loop runs about three times slower translated.
- **Tasks from a counter** gain only when the trial survives. Each visit of the counter takes about 250 us, 85 of them in two
  revocations where one would do, and any delay in scheduling fails the trial. Running the increment at the counter's owner
  would avoid both.
- **bowtie2** waits for a spin lock that is truly shared.
- **hifiasm's indexing** steals tiny tasks and updates shared tables. It is still several times slower spread than gathered.
