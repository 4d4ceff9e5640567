# Mechanisms that were deleted

A mechanism stays only if it gains 5% on two real programs or on the main job, or is needed for something else that we promise. Each
of these failed that test by the journal's own earlier figures, which are quoted here. Nothing was timed again. `49ee6da` is the last
reviewed commit that has them all.

## Delegation and split pages

A node that kept losing a page sent the faulting access to the page's owner, which could lend single words of it. That took an x86
emulator and a second coherence protocol, about 1,700 lines, and either could have given a wrong answer. It gained 3.6 times on a
micro-benchmark of counters that share a page. [Real programs gained nothing](delegation.md), bwa was slower in seven pairs of seven, and
[the main job](../scale/main-job.md) took 95.4 s without it and 95.5 s with it (in a run that also had nice 19). Every access to a split page
was a trap, and that cost cannot be tuned away. The gain on the micro-benchmark goes with it.

## Oversleep

A thread that only polled other nodes' pages was let sleep up to 100 ms longer than it asked. That [cut wtpoa-cns's faults on its
pollers' locks](programs-that-gain.md) from about 2,200 a second to 700, but the program still gained nothing from more nodes.

## Long grudges

Each time that nodes took an extent from each other, prefetching there stayed off for twice as long. [The evidence was weak](../scale/directory-rate.md):
short runs moved 1.3 pages a request with it and without, and at 10 ms apart it was 1.5 against 1.7.

## Spare tables

A store's prefetch stopped at the allocator's tag for the next block, so that it took no table from that table's readers. It
[removed 50 to 1,000 faults a second](keeping-blocks-apart.md) from the stand-in, and was never timed alone or on a real program. It scanned whole pages at
each write miss, and worked only with our own allocator's tags.

## The flood nap

A crowded node that was flooded with messages let them pile up for 100 us between rounds. It made 189, 174 and 202 thousand accesses in
3 s, against 176, 137 and 213 without, which is [within the noise](fault-path.md). It also made a thread that handles messages sleep.

## `--guest-nice`

It ran the program's threads at a lower priority than ours, and was off by default. At nice 19 a receiver's wait for a core
[fell from 267 us to 66](fault-path.md), and one short, overcrowded run took 61.6 s against 67.2, but [on 32 machines it made no difference](../scale/main-job.md).
A thread cannot be made less nice again, so on a shared machine the job would starve.
