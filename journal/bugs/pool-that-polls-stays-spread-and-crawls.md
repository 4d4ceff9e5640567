# `pool-that-polls-stays-spread-and-crawls`

**Found by** a trial of real programs, as a user would.

**Showed.** `wtdbg2 -t 64` indexes 9 Mb of reads on four nodes of 270 MiB, 1 ms apart. That takes 5 s natively on one core, and 113 s here. Its alignments then take over ten times as long too. After its first ten seconds the job is never gathered again, even through a minute in which the heap has shrunk to 140 MiB, and fits one node. 0.3.0 has it too.

**Cause.** idle workers poll in timed waits on condition variables, whose records lie side by side. `top` confirms that those pages are what threads wait for most, that the cores count as busy, and that no gathering is tried. The rest is read: polling passes for useful work, so no shortfall builds up (policy/src/placement/speed.rs:58, controller/mod.rs:313). And once `has_needed_all` is set (controller/mod.rs:98, 100 and 117), one node is expected to give only a quarter of its speed, even if the heap now fits it (mod.rs:201).

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/pool-that-polls-stays-spread-and-crawls`.
