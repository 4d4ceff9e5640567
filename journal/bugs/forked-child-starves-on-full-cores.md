# `forked-child-starves-on-full-cores`

**Showed.** forked-child-addition-starves on four cores, with a busy thread for each. The child's 6,000 accesses take over a minute.

**Cause.** not known.

**Open.** A fix is left to try.

**Test.** `tests/bugs/cases/forked-child-starves-on-full-cores`.
