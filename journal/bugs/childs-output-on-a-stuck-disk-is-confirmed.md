# A child's output on a stuck disk got status 0

**Showed.** A child wrote to a disk that stood still. The job warned, and gave 0.

**Cause.** As for [a disk that has failed](childs-output-on-a-failed-disk-is-confirmed.md).

**Fix.** The same search.

**Test.** `tests/bugs/cases/childs-output-on-a-stuck-disk-is-confirmed`.
