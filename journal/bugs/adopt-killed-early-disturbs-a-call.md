# `adopt-killed-early-disturbs-a-call`

**Showed.** `adopt` is killed just after it has stopped a thread in a large write, which then returns a short count. Or it is killed while a thread that was in `pause` makes a call for it, and a signal has just come. The handler runs, and `pause` goes on waiting.

**Cause.** the kernel ends the write as the thread stops, and only a live tracer can mend that. The way back from a borrowed call unblocks signals before it makes the interrupted call again.

**Tried.** no fix is possible for the write. Only a stopped thread's registers can be set, and the stop itself ends the write. A tracer that is killed between those two steps is detached at once, and no second tracer can be attached meanwhile to take its place. `pause` alone could go back through `sigsuspend`, but `read` and most others have no form that unblocks signals as it begins to wait, and `sigreturn` makes no call again. That was weighed and not written: it takes both a kill and a signal within one borrowed call.

**No fix is known.** If `adopt` is killed just after it stops a thread, a large write may return a short count, or `pause` may miss a signal that has just come. A killed `strace -p` does the same, and the signal could have come just before the call. Do not kill it in its first second.

**Natively.** [`natively-a-killed-tracer-disturbs-a-call`](natively-a-killed-tracer-disturbs-a-call.md) shows the same with Linux alone.

**Test.** `tests/bugs/cases/adopt-killed-early-disturbs-a-call`.
