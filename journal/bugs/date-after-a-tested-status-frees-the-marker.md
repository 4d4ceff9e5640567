# `date-after-a-tested-status-frees-the-marker`

**Found by** a model that tried to break the guard's mends, and wrote none of them.

**Showed.** REGRESSION, in a build before 0.3.0. A script keeps the run's status, tests it only to print a warning, and has a `$(date)` anywhere later. Its run is stopped. It makes its marker beside 30 of 60 lines, and the next submission skips the run and gives 0. It may submit the next stage too.

**Cause.** guard/rehearsal/mod.rs (b85d1752): `!leave.heeds && first.has_guessed && decides_by_status` lets it go on, though the copy ran to its end with 0. Read, and the control fits.

**Fix.** The text is believed only if the copy has failed, or could not be followed.

**Cost.** A script whose copy ends with 0 without reaching its test of the status is held.

**Test.** `tests/bugs/cases/date-after-a-tested-status-frees-the-marker`.
