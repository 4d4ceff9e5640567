# `mappings-lock-follows-its-own-description`

**Found by** a review of [what an earlier fix left](first-unmapping-drops-a-mappings-lock.md).

**Showed.** A lock that only a mapping holds went when another mapping of that file did, and a forked child's copy did not hold it.

**Cause.** A mapping did not say which description it came from.

**Fix.** The same as there.

**Cost.** The same as there.

**Test.** `tests/bugs/cases/mappings-lock-follows-its-own-description`.
