# A gathering made mapped input undroppable

**Showed.** After threads that read a mapped input had been gathered, a heap that fitted halted with "out of memory".

**Cause.** A deserted node offered every extent that it owned, and they were fetched for writing, which ends a page's being clean.

**Fix.** Clean pages, and all pages of a large read-only file, are left out of the offer.

**Test.** `tests/bugs/cases/gathering-makes-input-undroppable`.
