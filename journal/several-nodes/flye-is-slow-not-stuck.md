# Flye, when it is spread, is slow and not stuck

## The problem

Debian's `flye-modules assemble`, on reads of a genome of only 20,000 bases, had not ended after 600 seconds when it was spread over
four nodes with `--placement spread`. Flye takes spin locks, so this could have been a livelock: nodes taking a lock's page from each
other so quickly that no thread ever gets through the lock. That would be a bug in the coherence protocol. Slowness would not.

## What we did

We let it run to its end, on commit `49ee6da`, and compared its answer and its log with native runs. Each row is one run unless it
says otherwise, on half of a shared host that was very busy, so the times are rough.

```sh
simreads -o g -s 1 -g 20k -c 0 -C 30 -L 5k -E 50000
flye-modules assemble --reads g.long.fa --out-asm draft.fa --min-ovlp 4000 --threads 8 --log log \
  --config /usr/lib/python3/dist-packages/flye/config/bin_cfg/asm_raw_reads.cfg
```

| Run | Threads | In all, s | "Estimating k-mer identity bias", s | Remote faults |
|---|--:|--:|--:|--:|
| Native, three runs | 8 | 60, 58, 72 | 2 in the first | |
| Four nodes of 2 cores, default placement | 8 | 76 | | |
| Four nodes of 2 cores, spread | 8 | 909 | 700 | 18.6 million |
| Four nodes of 4 cores, spread | 32 | 1,062 | 677 | 22.4 million |

Most of the native time here went into clearing and scanning Flye's table of 8 GB, on one thread.

## What it shows

**Both spread runs ended, with status 0.** The slow step gave the same estimate of divergence as natively, to all its digits
(0.0988429). Flye's assembly depends on the order in which its threads run: four native runs with 8 threads gave three different
files. The spread run with 8 threads gave one of those, byte for byte. The run with 32 threads gave a file that we saw in no native
run, of 19,707 bytes against 19,686 to 19,702; we made only one native run with 32 threads, and it differed from all the others too.

In a livelock, more contenders make things worse. Here four times as many threads took the same time for the slow step, and about as
many faults in all. The work is a fixed number of faults, and the time is that number divided by the rate at which they are served:
about 32,000 a second when we looked, shared evenly among the four nodes.

The faults are in `OverlapDetector::getSeqOverlaps`, spread over a block of 4 MB, which fits Flye's hash table taking two spin locks
for every look-up. Each look-up is then a write to a page that all threads use. No rule for prefetching or holding can help with
that, so we changed nothing. With the default placement the run took about as long as natively.
