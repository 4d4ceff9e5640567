# `driver-that-reads-a-commands-answer-passes-for-an-engine`

**Found by** a model that tried to break the guard's mends, and wrote none of them.

**Showed.** REGRESSION, in a build before 0.3.0. A batch script in Python ignores its run's status, takes a word from another command's output, and makes its marker. Its run is stopped. It makes the marker beside 30 of 60 lines, and the next submission skips the run and gives 0.

**Cause.** guard/rehearsal/mod.rs, `is_engine` (d933173a): the copy dies of the guessed answer, and any such program that is no shell is believed. Read, and the control fits.

**Fix.** A copy that has read a command's output is not believed for having died.

**Cost.** A driver that parses a command's output before it acts on the status is ended at its first change. `--script-checks-status` spares it.

**Test.** `tests/bugs/cases/driver-that-reads-a-commands-answer-passes-for-an-engine`.
