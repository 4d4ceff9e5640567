# `make-keeps-half-a-target-under-time-o`

**Found by** a model that tried to break the guard's mends, and wrote none of them.

**Showed.** REGRESSION, in a build before 0.3.0. A recipe is `/usr/bin/time -o times RUN >out`, or has `flock lock` or `time -f '%e (s)'` in front. The run is stopped. make keeps 30 of 60 lines, and the next make says "up to date", with status 0.

**Cause.** guard/recipe.rs, `is_wrapper` (b85d1752), takes any word that names an existing file, or has a bracket, for a script. Read, and the control fits.

**Fix.** A file that the wrapper still has open is no script of its own.

**Cost.** A wrapper whose code is on its command line is ended again.

**Test.** `tests/bugs/cases/make-keeps-half-a-target-under-time-o`.
