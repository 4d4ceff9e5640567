# `piped-input-cuts-whole-records`

**Found by** a test of files and streams.

**Showed.** `producer | tessellate run -- consumer`. The producer writes binary records of 24 bytes, 2,400 bytes to a call. Linux keeps such a write whole, so the consumer's `read(0, records, sizeof records) / sizeof *records` always gets whole records, natively and in a job with no failure. A node is killed. The input is then replayed in pieces of 65,536 bytes, each read ends in the middle of a record, and the job gives status 0 with a wrong count and sum.

**Cause.** streams/src/replayed.rs:226. `advance` feeds the guest's pipe `PIECE` bytes of the spool at a time, and the spool keeps no borders of writes. feed.rs does keep them for a child's output, for this very reason. Read, and confirmed by the control.

**Fix.** The end of each look at the real pipe is noted, and a look takes all that is there. A replay gives one look at a time, in one write, once the program has read the last: see [whole writes](../failures/whole-writes.md). A look used to end after 64 KiB, which cut records in a larger pipe with no failure at all.

**Cost.** A replay takes as many reads as the first attempt did, or one for each 2 to 4 KiB. The program's pipe may grow to four times the size of the real one.

**Test.** `tests/bugs/cases/piped-input-cuts-whole-records`.
