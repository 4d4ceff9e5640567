# fork-advice-is-dropped

**Showed.** A child got memory that was marked `MADV_DONTFORK`. After `adopt`, so it did with `MADV_WIPEONFORK`.

**Cause.** The first was taken for a hint, and `adopt` looked at neither.

**Fix.** `MADV_DONTFORK` fails with `EINVAL`, and is named. A mapping with either is an obstacle to adoption.

**Test.** `tests/bugs/cases/fork-advice-is-dropped`.

**Cost.** Programs that have such a mapping cannot be adopted, even if they never fork.
