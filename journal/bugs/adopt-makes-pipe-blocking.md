# adopt-makes-pipe-blocking

**Showed.** A non-blocking standard input blocked after the adoption.

**Cause.** The job gets a new pipe in place of each that leads outside, and its flags were not copied.

**Fix.** `AdoptedFiles` lists the non-blocking descriptors, and the origin sets the flag again.

**Test.** `tests/bugs/cases/adopt-makes-pipe-blocking`.
