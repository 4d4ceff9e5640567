# `marker-before-a-kept-status-skips-the-run`

**Found by** the model that wrote the guard's rehearsal.

**Showed.** As marker-after-an-ignored-stop-skips-the-run, but the script keeps the status, makes its marker, and only then fails.

**Cause.** The guard lets a script go on that would fail by itself.

**Open.** No fix is possible within the promises. `kept=$?; date >>log; exit $kept` does just the same under either status, and a script that ends with a failure is promised not to be cancelled. Only the next submission gives the file a meaning, and that starts no run.

**Test.** `tests/bugs/cases/marker-before-a-kept-status-skips-the-run`.
