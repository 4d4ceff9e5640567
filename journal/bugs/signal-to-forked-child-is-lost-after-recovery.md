# signal-to-forked-child-is-lost-after-recovery

**Showed.** After a recovery, a forked child's pid was gone, so no other process could signal it.

**Cause.** Placeholders ended with their epoch.

**Fix.** The launcher keeps them for the next. One that has tried to start a program is not kept, since it has the old epoch's mark. A new launcher cannot have the old pids.

**Test.** `tests/bugs/cases/signal-to-forked-child-is-lost-after-recovery`.
