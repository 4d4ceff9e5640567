# Freeing memory during a checkpoint lost a healthy node

**Showed.** Threads unmapped blocks while a checkpoint went to slow disks. A node was "silent for 8s", and was left out.

**Cause.** A discard must first save its extent, and waits for the disk to do so. One poll handled thousands of them, and read nothing more
until all were on the disk.

**Fix.** A poller never waits for the disk. Once its copies pile up, it queues coherence messages as bulk work, of every kind, since a recall or a
response can force a save too. A first fix, which did so after 50 ms, [was not enough](crawling-disk-loses-a-healthy-node.md).

**Test.** `tests/bugs/cases/free-during-a-checkpoint-loses-a-healthy-node`.
