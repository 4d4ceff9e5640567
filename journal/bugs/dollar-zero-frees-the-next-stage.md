# `dollar-zero-frees-the-next-stage`

**Found by** a model that tried to break the guard's mends, and wrote none of them.

**Showed.** REGRESSION, in a build before 0.3.0. After its run, a script has `$0` in a message, or in an awk program, and submits the NEXT stage. Its run is stopped. The next stage is submitted all the same, and works on 30 of 60 lines.

**Cause.** guard/heed.rs, `hands_itself_on` (b85d1752), takes any `$0` after the run for a sign that every `qsub` or `sbatch` submits the script itself. Read, and the control fits.

**Fix.** `$0` counts only in a command that submits, or has `sed` or `cat`.

**Cost.** None.

**Test.** `tests/bugs/cases/dollar-zero-frees-the-next-stage`.
