# Review of the fixes to memory

**Tried, and held.** Threads stored and loaded while another mapped a shared file over itself, dropped its pages and changed its protection. Four threads
set each other's affinity in a ring. The copy routine, the trial of huge frames and the handling of GS were read for gaps, and none was found but those below.

**Broke, and open.** `threads-pinned-to-one-core-run-at-once`, `vsyscall-gives-the-nodes-core` and `gs-base-shows-runtimes-address`. None is new.

**A flaky case.** `merged-pages-lose-stores` once got no result from its virtual machine. A kernel whose emulator is starved panics as it checks its timer,
which was then made to happen on purpose. Both cases that boot a kernel now pass `no_timer_check`.

**Changed tests.** No case's body has changed but for that.

**Checked again.** `no_timer_check` skips only the kernel's trial of its timer as it boots. Neither case's workload, limits or verdict changed with it.
`merged-pages-lose-stores` then held in every one of eight runs on a busy host.

## Pinned threads and the vsyscall page

**Held.** Unlocked counts by threads pinned by attribute, by inheritance and by another thread, on one node and two. Up to 1,024 threads pinned modulo the cores, with
barriers and spin waits. OpenMP with `OMP_PROC_BIND`. The vsyscall page, also in a forked child. Started programs do not inherit the filter.

**Cost.** On a loaded machine, many threads pinned to few cores took about twice as long.
