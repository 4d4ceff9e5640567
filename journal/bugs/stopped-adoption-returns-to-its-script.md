# `stopped-adoption-returns-to-its-script`

**Found by** a model that tested the four rules, and wrote none of them.

**Showed.** The script that had started an adopted program went on with half an output after a stop.

**Cause.** `adopt` had no guard.

**Fix.** It guards the program's script, or else its own, and gives its verdict before the process that stands for the program ends. An adoption that fails ends nothing.

**Test.** `tests/bugs/cases/stopped-adoption-returns-to-its-script`.
