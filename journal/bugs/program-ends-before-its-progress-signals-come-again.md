# `program-ends-before-its-progress-signals-come-again`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A regression. A program with a time limit is sent three signals, and a node is then given up. By then the limit has passed, so the program ends before they have been repeated. 0.2.0 gives 0. Now the job halts, and goes on only with --reset-connections.

**Cause.** crates/tasks/src/outside.rs, check_nothing_owed, halts over a repeat that only waits for its gap.

**Open.** `resume --reset-connections` goes on. This program cannot be told from [one whose answer depends on its signals](program-ends-before-its-signals-are-repeated.md), and [three ways to finish](progress-signals-keep-a-job-from-ending.md) each give that one a wrong answer. So does the last that was left: to repeat without a gap those whose handler had made a call. A handler may write its line and also set a flag, which the program's loop counts. That program makes the same calls as this one, and would count one signal for three.

So no fix is left that goes by calls. The two differ only in whether a handler's stores reach the answer, and to follow those would be a new feature.

**Test.** `tests/bugs/cases/program-ends-before-its-progress-signals-come-again`.
