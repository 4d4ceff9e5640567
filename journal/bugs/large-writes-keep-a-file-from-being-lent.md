# `large-writes-keep-a-file-from-being-lent`

**Found by** a run of an overlapper on 32 machines.

**Showed.** 1,024 threads append over 16 KB at a time to one file, under one mutex. The lock passed 170 sections a second for two minutes, with 900 threads waiting at the first node.

**Cause.** Two things. Only `Habit::note` marked a file as written, and a write of over 16 KB from the launcher's own machine returned before that. So every request for a loan was declined, every visit was
unsuitable, and the threads went in person. Their writes were such too, so nothing ended that. And after a few refusals a node let up to 255 chances to ask go by, while a summons leaves it only a few in 16 s.

**Fix.** Any plain write marks the file. A refusal holds for one write, and the back-off is deleted.

| `appends 1024 10 1200 20000` on 32 local nodes, 2 ms apart, on six cores, in turn | Before | With this and [the next fix](stay-misses-in-a-calls-buffer.md) |
|---|--:|--:|
| Seconds, for a floor of 13.5 | 50.0, 25.5, 28.1 | 15.5, 14.3, 13.9 |
| Stays, in 10,240 sections | 9,920, 2,531, 2,700 | 72, 2, 0 |

In one run on the 32 machines, the overlapper made 282 stays for 16,458, and its lock had no queue.

**Cost.** A file that is never lent is asked for at every other write, until its lock's threads go in person. A file's first write is still refused, so a phase may begin with one short summons.

**Test.** `tests/bugs/cases/large-writes-keep-a-file-from-being-lent`: 0 of 2,048 writes were on loan, and now over 2,000 are. The back-off has a test in `crates/protocol/src/loan/asking.rs`.
