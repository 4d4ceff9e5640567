# `stuck-search-confirms-a-childs-output`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A child that is not traced appends to a file on a disk that stands still. That disk has folders that are not in the cache, as any real one does. The job should wait or halt. After 30 s it warns and gives 0, and the disk's image lacks the line. `childs-output-on-a-stuck-disk-is-confirmed` lists the whole disk first, and so misses this.

**Cause.** crates/rollback/src/output/other.rs:119-129. The search sticks too, and no answer is taken for "nothing was written". Read, and the 30 s fit.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/stuck-search-confirms-a-childs-output`.
