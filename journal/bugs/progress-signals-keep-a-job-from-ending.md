# `progress-signals-keep-a-job-from-ending`

**Found by** a model that tested the fixes to processes and wrote none of them.

**Showed.** A program with a time limit is sent three signals. The limit passes during a recovery, so the program ends before they are repeated. That halted the job and every `resume`, with no way on.

**Cause.** The fix for `program-ends-before-its-signals-are-repeated` halts over a repeat that is owed, and each new launcher reads the same ones from the undo log.

**Fix.** `--reset-connections` lets a process end without them, and the halt names it. The gaps between repeats stay: without them, a program whose handler only sets a flag would take several signals for one.

**Cost.** Without that option the job still halts, where 0.2.0 finished. Nothing tells whether its answer depends on the signals.

**Tried.** Three ways to finish were thought through, and each can give a wrong answer. To deliver the rest at the exit comes after a count has been printed. To drop the gaps merges signals for a handler that sets a flag. To hold the clock back until they have come turns it back.

**Test.** `tests/bugs/cases/progress-signals-keep-a-job-from-ending`.
