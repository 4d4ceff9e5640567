# Lines for an index that lies in many heaps

**The problem.** minimap2's index is tens of thousands of small blocks. It had no area, so it was never taken for a table, and each look-up moved three pages.

**The choice.** We kept to [lent lines](lent-lines.md), whose protocol the model checker covers, and changed only how a table is found and listed. So there is no new state of a page.

| Change | Why |
|---|---|
| A load becomes a *reader* if it misses in more extents than the node has room to copy, an eighth of its misses are refetches, and a look finds 32 pages in 64 lines | An area would take in threads' scratch. A small array beside the index should still be copied |
| A load that mostly misses in the readers' extents becomes one too | It would only take their pages back from the keepers |
| An absent word of four bytes reads as zeroes or as ones, whichever has got the thread further | In minimap2's table zero means a full slot |
| Lines that two looks in a row have listed count towards the next list's length | With three levels, two lists in three are not used at once, and lists shrank to 2 lines |

## Measured

A quiet host, nodes of one core, 100 us apart, default options, three runs. Every run that ended gave the native answer.

| minimap2's overlaps of 200 reads: an index of 160 MB, four nodes of 100 | Seconds |
|---|--:|
| Native | 2.3 |
| `d4266ff5` | 39, 34, over 45 |
| With fillers and longer lists, and no readers | over 45, three times |
| With readers and longer lists, and only zeroes | 40, over 45, 40 |
| **With all** | **27, 17, 25** |

That is 11 times native, for a target of 4. On a busy host it gave the native answer through 15 checkpoints and a killed node, and `shards 48 8 10000` on four nodes of 24 MB made 149,000 look-ups a second, for 34,000 (one run each).

```sh
simreads -o h -g 1500k -c 0 -C 30 -L 15k -E 2000; minimap2 -x ava-ont -d h.mmi h.long.fa; head -n 400 h.long.fa >q.fa
tessellate run -n 4 --cores-per-node 1 --link-delay 100us --memory-per-node 100M -- minimap2 -x ava-ont -K 20M -t 4 h.mmi q.fa
```

## What went wrong

- **A look at first needed only 4 pages, and that halved the stand-in's overlapper:** 13,500, 13,900 and 17,400 reads in about 28 s, for 27,800, 36,000 and 31,100 with pages, on eight nodes of 120 MB.
  It looks up 29 keys and then computes, so a list is short. The judge kept lines all the same. We have not found why; it may count too few lines while pages are on trial.
  With 32 pages that program gets no lines. The table above was made with 4.
- With one page, a thread that drained a list became a reader, and the ban that followed covered the phase that needed lines.
- A keeper's own pages looked readable to its node's scouts, which read zeroes there, and listed 512 lines without the one that was missed.

## Next

- A line still costs about 5 us of CPU, for a target of 0.5. The profile is flat: a quarter is the program's translated code, a sixth the scout, and a quarter the kernel.
- A kept page has no copies, so popular keys and long runs are borrowed again by every thread. Lines of a page that stays Shared would cure both. That is a new state, and needs the model checker.
- A mapped file gets no lines.
