# Checking the protocols

## The problem

A stale load is silent, and the orders of events that cause one are too rare for a running cluster to show. So the
state machines in `crates/protocol` are checked as they ship, against a model of the node around them (`tools/sim`).

## Decisions

**One model, two drivers.** The cluster is a plain value that takes one event and posts the events that may follow.
The simulator puts those in a queue with random delays; the model checker keeps them in a set and tries each. A separate
specification in TLA+ was considered and not written: the one real bug below lay in how three page masks combine, which
an abstract model would have left out.

**Frames are checked at every host call, not only at loads.** An oracle keeps one memory, one set of futex queues and one
map. A frame with stale content is a violation when it appears, whether or not anybody reads it. A futex answer must be
exactly what one machine's queue gives at the moment that it is sent, so a lost wake-up is seen at the wake, and no
time-out can hide it.

**Stores race with the protocol's own steps.** The simulator lets other threads store between any two host calls. In the
search that would multiply the states, so there a store happens only where it can do harm: just after a copy of a page
that is still writable. A correct protocol never gets there, so it costs nothing.

**Progress may not depend on luck.** A migration or a prefetch can free a stuck thread. So the search demands that all
is finished in every state where only such disturbances remain, and the simulator stops them part of the way through.

## What it found

**A page came back as zeroes.** This was suspected on reading the code, and the simulator's first run hit it: 29 of the
first 2,000 seeds failed. The search shows it in 14 steps.

1. Node 1 shares page P, and asks to write it, saying that it has a copy.
2. Node 2's request for page Q gets there first, and also *wants* P. Node 1 gives up its copy, but P's owner withholds.
3. Node 2 gained nothing of P, so its `Done` does not mention P, and the home still lists node 1.
4. The home believes node 1's claim, and grants P without data. The owner drops the last copy.

The design had reasoned that a sharer which lets go "has merely dropped a spare copy". But silent drops are safe only
because they skip pages that a request has claimed, and this path did not. Now a holder keeps any optional page that it
has asked for. Reporting each dropped copy in `Done` would also work, but makes it as long as the list of sharers.
The scenario `upgrade-of-an-optional-page` guards this.

**A rule for the driver.** A thread must release its pins before it asks for rights. The authority holds the question
until an `munmap` ends, and the `munmap` waits for the pin. This was reasoned, not observed.

## The long run

`scripts/campaign-protocol`, at commit eea1f4b, on 8 threads of a machine that was busy with other work.

Seeds 0 to 99,999 found no violation in 227 million events and 23 s. Nor did the next million seeds, in 2.3 billion
events and 278 s. About nine seeds in ten have 2 to 6 nodes, one in ten has 7 to 64, and one in 200 has 65 to 1,000.
In one in 500, all of 600 to 1,000 nodes read a page that is then written. How often each path was taken in the
100,000 (a path inside a transfer is counted for each of its parts):

```text
       7019566  load
      12786904  store
      17716212  store-between-host-calls
        687416  instruction-across-extents
        806725  pin-released-before-use
       3342613  first-touch
       2583642  upgrade-without-data
        250109  upgrade-lost-its-copy
      15590295  blank-page-sent
       5991581  owner-withheld
       1887333  sharer-withheld
       2574325  recall-held-up-by-pin
       5120011  recall-of-dropped-copy
        322652  write-recalled-500-copies
       4603625  no-room-to-acquire
         95909  no-room-to-fill
        655543  spare-dropped
       3373314  adopted
       1819719  adopted-while-shared
       6020451  prefetched
        431832  discarded
          3682  discard-skipped
       1070119  migrated-in-fault
        121222  migrated-holding-pins
        850442  migrated-in-wait
       4161644  wait-queued
        752988  wait-mismatched
        179543  wait-found-blank-page
       1787723  woken
         12284  woken-by-discard
        190422  woken-while-leaving
        928960  timed-out
        165237  requeued
         62347  cancel-followed-requeue
         69429  answer-after-wait-ended
        546081  visit-missed-owner
       3354389  waiters-moved-with-page
        783240  rights-revoked
        361853  rights-lost-in-fault
       1029817  access-refused
        824300  mapping-request-held-up
         39446  change-at-two-authorities
       1084766  held-up-by-pause
       2173623  held-up-by-broken-link
```

Every scenario was searched to the end, with no violation. The first two have four nodes, and the rest three.

| Scenario | States | Transitions |
|---|--:|--:|
| crossing-upgrades | 45262 | 131697 |
| readers-and-writer | 62344 | 235669 |
| first-touch | 143736 | 586930 |
| optional-pages | 152802 | 1034015 |
| upgrade-of-an-optional-page | 420 | 1687 |
| silent-drop | 40335 | 133941 |
| adoption | 14132 | 48349 |
| adoption-of-optional-pages | 35811 | 229811 |
| out-of-room | 28996 | 126861 |
| migration-in-a-fault | 201552 | 755161 |
| two-pages-one-extent | 4247 | 11660 |
| two-pages-two-extents | 14885 | 49416 |
| discard | 2826 | 7415 |
| crossing-discards | 2326 | 14119 |
| unmap | 9785 | 32927 |
| protect-and-back | 32356 | 99174 |
| map-over | 35151 | 104757 |
| crossing-changes | 8193 | 25225 |
| discard-with-waiters | 1142 | 3216 |
| wait-and-wake | 5686 | 17297 |
| wait-on-a-shared-page | 1992 | 6688 |
| wake-and-time-out | 14942 | 54484 |
| migration-in-a-wait | 154659 | 610221 |
| requeue-and-time-out | 4606 | 17024 |
| requeue-there-and-back | 450820 | 2715491 |
| mutex-of-two | 42691 | 129133 |
| mutex-of-three | 1058108 | 4093129 |
| condition-variable | 2661550 | 12435507 |
| **all 28** | 5231355 | 23711004 |

## The checks can fail

`scripts/seeded-bugs` puts each bug of `tools/sim/seeded-bugs.toml` into a copy of the project, and runs the share of
each check that `cargo test` runs. "Assertion" means that the protocol stopped itself before a checker objected. Then
it is run again with the protocol's assertions compiled out. The one "assertion only" is an `expect`, which cannot be.
The simulator runs seeds side by side, so which failure comes first can vary.

| Bug | model checker | simulator |
| --- | --- | --- |
| grant-before-last-acknowledgement | caught | assertion only |
| sharers-not-recalled | caught | caught |
| copy-before-protect | caught | caught |
| shared-copy-installed-writable | caught | caught |
| last-copy-dropped | assertion, caught without | assertion, caught without |
| copy-dropped-during-upgrade | caught | caught |
| claimed-optional-copy-given-up | caught | caught |
| stale-claim-believed | caught | caught |
| silent-drop-forgotten | caught | caught |
| withheld-copy-ignored | caught | caught |
| adopter-may-write | caught | caught |
| write-overlaps-read | assertion, caught without | caught |
| pin-ignored | assertion, caught without | assertion, caught without |
| fault-applied-twice | caught | caught |
| frames-leaked | caught | caught |
| discard-spares-sharers | caught | caught |
| waiters-lost-with-page | caught | caught |
| wake-up-lost-between-owners | caught | caught |
| wait-queued-at-sharer | caught | caught |
| word-compared-only-locally | caught | caught |
| neighbours-not-favoured | missed | caught |
| neighbours-always-favoured | missed | caught |
| owner-favoured | missed | caught |
| only-neighbours-woken | caught | caught |
| cancel-overtakes-wake | caught | caught |
| cancel-misses-requeue | caught | caught |
| stale-place-believed | caught | caught |
| discard-strands-waiters | caught | caught |
| revocations-not-awaited | caught | caught |
| request-sees-half-a-change | caught | caught |
| unmapping-keeps-content | caught | caught |

At first **`stale-place-believed` survived both checks**, and the model checker also missed `cancel-misses-requeue` and
`wait-queued-at-sharer`. The only requeue scenario moved its waiter back again and then woke it, which hid a cancel that
had gone astray; none had a waiter on a node with a shared copy; and random programs seldom brought a wait, a requeue
and a time-out together on one word. There are now scenarios for both, and a fifth of the seeds do little but futex calls.

The model checker also once counted `unmapping-keeps-content` as caught because a scenario no longer reached a discard.
That says something about the scenario, not about a promise, so it is now reported apart.

## Checkpoint rounds, trees and suppliers

These came later, so the figures above are without them.

Rounds are modelled step by step as the worker takes them. Threads are stopped in faults, waits and migrations; a node
says that it has settled at the first moment that the worker's own test allows; and the background saver reaches each
extent at any time. The oracle takes its own copy of memory at the cut. The saved parts together must equal it, with no
page twice. After a crash the last committed checkpoint is loaded onto another number of nodes, through the protocol,
and the oracle goes on from its copy. Two seeds in five have rounds. **No bug was found in the cut.**

The fan-out is part of each plan, and mostly 1 to 3, so that four nodes make a tree three deep.

At commit 0a4ea34, seeds 0 to 499,999 found no violation in 1.19 billion events and 173 s on 8 threads. Among them:

```text
       2673235  stopped-in-fault
       1095495  stopped-in-wait
         48438  stopped-in-migration
        875619  offer-refused
        162917  round-given-up
        119456  cut-before-done
         17997  cut-during-hold
        675224  preserved-before-change
        266633  piece-reused
        596114  committed
        156004  restarted-on-other-nodes
          7036  no-room-to-load
      10276299  recall-relayed
       7744993  recall-relayed-twice
       4772570  relay-had-dropped-copy
       5217744  withheld-in-tree
       3999606  sharer-supplied
        405210  supplier-had-dropped-copy
```

All 41 scenarios were searched to the end. Seven new ones have rounds on two or three nodes (200,075 states), and six
have trees or suppliers on three to five (198,763 states). The earlier seeded bugs are all still caught, and so are these:

| Bug | model checker | simulator |
| --- | --- | --- |
| dropped-before-preserved | caught | caught |
| upgraded-before-preserved | caught | caught |
| unsealed-before-preserved | caught | caught |
| changed-piece-reused | caught | caught |
| grown-piece-reused | caught | caught |
| sharers-saved | caught | caught |
| cut-with-pages-in-flight | assertion, caught without | assertion, caught without |
| seal-outlives-sharing | caught | caught |
| loaded-content-outlives-mapping | caught | caught |
| branch-acknowledged-early | caught | caught |
| relay-keeps-its-copy | caught | caught |
| branch-ends-at-dropped-copy | caught | caught |
| withheld-copy-lost-in-merge | caught | caught |
| last-branch-forgotten | caught | caught |
| dropped-copy-supplied | caught | caught |
| unsupplied-pages-granted | caught | caught |
| supplier-stays-busy | caught | caught |

The first `branch-acknowledged-early` only tripped an `expect` when the late acknowledgement came, which said nothing
about the checks. It now ignores that acknowledgement too.

## The same bugs in the real binary

`scripts/seeded-bugs --on-cluster` also gives six bugs to 4,000 litmus trials and to short runs of the memory tester, on
four local nodes. "Job failed" means that the guest crashed or hung, or the runtime stopped, before the checker could
name a wrong value.

| Bug | litmus | memory tester |
| --- | --- | --- |
| copy-before-protect | caught | caught |
| adopter-may-write | missed | assertion, job failed without |
| sharers-not-recalled | assertion, job failed without | assertion, job failed without |
| shared-copy-installed-writable | job failed | caught |
| stale-claim-believed | job failed | job failed |
| discard-spares-sharers | assertion, job failed without | caught |

Both model checks name the broken promise for all six. On the real binary most of them wreck the guest's own start-up
or locks first, and the tester's "caught" for `shared-copy-installed-writable` is its watchdog. Litmus misses
`adopter-may-write` because it never evicts.

## What this does not show

- The worker's own driver, the kernel and the processor are modelled, not run. The litmus tests and the memory tester
  cover those. Threads of one node are sequentially consistent here.
- The search proves that nothing deadlocks, not that nothing goes round in circles. The simulator bounds the events of a
  run, but its programs are finite, so it would not notice one thread starving behind others that never stop.
- The search has one policy for each scenario, apart from the timing of holds and disturbances and what is withheld.
  It tells states apart by 64-bit hashes.
- A crash here ends all nodes at once, and a checkpoint is a value. Stores, commit and fencing have a model of their own.
  A migration takes no time here, so the counting of threads on their way during a stop is not checked.
