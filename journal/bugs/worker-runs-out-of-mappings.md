# A worker ran out of mappings

**Showed.** With 30,000 guarded buffers and 1,024 threads, the job halted with "cannot start a thread".

**Cause.** A node's cached rights could take all of `vm.max_map_count`, and were dropped only when one of their own calls failed. The limit
on threads did not count mappings either.

**Fix.** The rights are dropped before they reach what the node's threads leave over, which is checked at each grant and before each new
thread. The limit on threads counts six mappings for each.

**Test.** `tests/bugs/cases/worker-runs-out-of-mappings`.

**Cost.** With the usual `vm.max_map_count`, `clone` fails with `EAGAIN` at 9,556 threads, even if they are spread. Any recovery or
gathering may put them on one node.
