# Freeing memory during a checkpoint lost a healthy node

**Showed.** Threads unmapped blocks while a checkpoint went to slow disks. A node was "silent for 8s", and was left out.

**Cause.** A discard must first save its extent, and waits for the disk to do so. One poll handled thousands of them, and read nothing more
until all were on the disk.

**Fix.** Once a poll has taken 50 ms, the rest of its coherence messages are queued as bulk work, of which one is done in each later poll.
That holds for every kind, since a recall or a response can force a save too.

**Test.** `tests/bugs/cases/free-during-a-checkpoint-loses-a-healthy-node`.

**Still open.** With that fix the case usually holds. It failed once at 0a8af96, beside other tests that kept the disk busy: "lost node 2: for node 1, silent for 8s". The cause of that is not known.
