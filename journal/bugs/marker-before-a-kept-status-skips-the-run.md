# `marker-before-a-kept-status-skips-the-run`

**Found by** the model that wrote the guard's rehearsal.

**Showed.** As marker-after-an-ignored-stop-skips-the-run, but the script keeps the status, makes its marker, and only then fails.

**Cause.** The guard lets a script go on that would fail by itself.

**Fix.** No copy can tell that marker from `date >>log`, but the text above the run can. A script may not make a file whose test would skip a run, unless only the failure has led to that (crates/hosts/src/guard/marker.rs).

**Cost.** Only a name that is spelt out is known: see [what is left](marker-in-a-variable-before-a-kept-status.md).

**Test.** `tests/bugs/cases/marker-before-a-kept-status-skips-the-run`.
