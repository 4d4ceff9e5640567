# Foreseen stores made mapped input undroppable

**Showed.** One function loaded from both a mapped index and a table that it wrote. The cluster filled with pages of the index, and the job
halted.

**Cause.** On a full node, a load could be served as the store that often follows it, whatever the mapping allowed. Such a page is filled as
dirty.

**Fix.** No store is foreseen in a region that does not allow one.

**Test.** `tests/bugs/cases/foreseen-stores-make-input-undroppable`.
