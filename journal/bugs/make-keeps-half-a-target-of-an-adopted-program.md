# `make-keeps-half-a-target-of-an-adopted-program`

**Found by** reading the guard's code, after `stopped-adoption-returns-to-its-script` was mended.

**Showed.** Outside a batch script, a recipe's program was adopted, and the job then stopped. `make` kept 30 of 60 lines, and the next `make` said "up to date".

**Cause.** The guard looked for a recipe only above `adopt` itself. The process that stands for the program exited with a status, and `make` deletes a target only if its child dies of a signal.

**Fix.** The rule of `run`. The guard ends the program's recipe. If `make` itself waits for the program, the process that is left dies of `SIGKILL` unless it is told that the program has finished, so also if the launcher is killed.

**Cost.** `make` says "Killed" for a stop. A launcher that is killed behind the recipe's shell is like a program that is killed there natively.

**Test.** `tests/bugs/cases/make-keeps-half-a-target-of-an-adopted-program`.
