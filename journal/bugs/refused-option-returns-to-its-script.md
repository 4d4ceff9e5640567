# `refused-option-returns-to-its-script`

**Found by** a model that tested the four rules, and wrote none of them.

**Showed.** A script went on with an empty output after a mistyped option.

**Cause.** The guard was started only once the command line had been read.

**Fix.** A `run` or `resume` that cannot be read starts one too. The two variables now also take 1 and 0.

**Test.** `tests/bugs/cases/refused-option-returns-to-its-script`.
