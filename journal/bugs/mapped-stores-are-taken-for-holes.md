# Stores to a mapping were taken for holes

**Showed.** `lseek` with `SEEK_DATA` found nothing in a sparse file that the program had stored to through a shared mapping.

**Cause.** Reads and syncs had the mapping saved first, and this call did not.

**Fix.** `SEEK_DATA` and `SEEK_HOLE` do too.

**Test.** `tests/bugs/cases/mapped-stores-are-taken-for-holes`.
