# A mapped file was torn at exit

**Showed.** A journal's trailer counted records that were not in the file. The status was 0.

**Cause.** The exiting thread copied the mapping to its file while the other threads still stored to it.

**Fix.** The last thread to go saves it: see [the same fix](mapped-stores-lost-at-fatal-signal.md).

**Test.** `tests/bugs/cases/shared-mapping-is-torn-at-exit`.
