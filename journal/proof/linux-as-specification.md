# Linux as the specification

**Problem.** The runtime imitates a kernel, and its authors' idea of that kernel is the thing most
likely to be wrong. So the expected results must come from somewhere else. All figures here are
from a 32-core machine shared with other work, before the runtime could run anything.

## Compare with a native run, and have the guest check itself too

Stored expected output (only reasoned about) would record our beliefs. Comparison alone would pass
when a guest is broken alike on both sides. So a guest asserts what it expects, must pass natively
on every run, and only then is compared.

A new thread lands on the next node, so `everywhere` (six threads, one after another) makes each
case use state from every node without the guest knowing about nodes.

## Checking the tests with no runtime

A throw-away script stood in for `tessellate`. It ran the guest natively, and for `--migrate-every`
sent SIGSTOP and SIGCONT every 2 ms: the nearest thing Linux has to a migration, since it too pulls
a futex waiter out of its queue and restarts its call.

- All 360 comparisons passed, and all 7 `cluster::` tests failed, as they should without a cluster.
- Made to add a line of output, change the status or alter an output file, it was caught each time.
- 15 rounds of the 120 guest variants on two cores, four at a time: no failure natively, and 3 in
  1,800 runs under the stopping. All were `signal_handlers`, which handles every signal and so
  counted the script's SIGCONT; with that one signal left out, 150 of 150 runs passed. A real
  migration must show the guest no signal, so the test stays as it is.

The raw futex test cannot ask "are all six queued?", because a moving waiter is briefly in no queue.
It retries what must eventually succeed, and checks on every try what must never happen.

## stress-ng without its fork

stress-ng 0.15 runs each stressor in a forked child, which we do not spread.

1. *Run the child, then the parent, in one process.* The shim's `fork` saved the stack and its `_exit`
   restored it, so that the parent could still print its counters. Of 15 stressors tried, 10 crashed
   with SIGSEGV and 5 did not end. The likely cause, not confirmed, is that the child frees
   the parent's tables on its way out.
2. *Just be the child.* `fork` returns 0. Of 33 stressors tried, 29 end with status 0. `sem` also does
   when given a time limit; `mcontend`, `misaligned` and `stack` did not end, for reasons not found.
   Chosen, with 24 of them. It loses the summary, so the verdict is the status and the absence of
   complaints.

## glibc's tests without building glibc

They are meant to run against a library built beside them; we want the installed one, which real
programs use. Our makefile reads glibc's two for the list of tests and their flags, and supplies
only the general rules. A first try put the source tree on the include path ahead of the system's,
and nothing built, since its `bits/` headers are templates. With the tree last (`-idirafter`) and
five definitions, 347 of 368 tests build, in 11 s with 8 jobs. The rest include internal headers,
themselves or through a function that they call.
