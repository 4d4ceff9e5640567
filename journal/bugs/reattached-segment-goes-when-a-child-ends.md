# `reattached-segment-goes-when-a-child-ends`

**Found by** a model that tested the first fixes of segments and wrote none of them.

**Showed.** a program unmaps a segment, attaches it again, marks it for removal and forks a worker. When the worker lets go, the parent loses the segment that it has attached. It reads 0 from its next mapping, with status 0, or gets SIGSEGV. Not a regression: the binary before 4227af23 fails too.

**Cause.** `munmap` puts the span in `abandoned` (tasks/src/separate.rs:157), and `shmat` does not take it out. `kept` (tasks/src/segments.rs:138) omits a removed segment even while the job has it attached, so `take_abandoned` gives it up. Read, and it fits the control. Two attachments and one `munmap` do the same.

**Fix.** That of `attached-segment-is-freed-with-a-child`.

**Cost.** None.

**Test.** `tests/bugs/cases/reattached-segment-goes-when-a-child-ends`.
