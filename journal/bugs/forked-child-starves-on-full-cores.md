# `forked-child-starves-on-full-cores`

**Showed.** forked-child-addition-starves on four cores, with a busy thread for each. The child's 6,000 accesses take over a minute.

**Cause.** An access takes several answers from the runner. For each, the thread gave its core to a busy one, and both it and the runner then waited for a core.

**Fix.** The thread keeps its core for half a millisecond, and the runner is confined to that core meanwhile. The case takes 4 s. To ask for the core back with a reply's priority was not enough.

**Test.** `tests/bugs/cases/forked-child-starves-on-full-cores`.
