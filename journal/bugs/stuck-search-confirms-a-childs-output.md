# `stuck-search-confirms-a-childs-output`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A child that is not traced appends to a file on a disk that stands still. That disk has folders that are not in the cache, as any real one does. The job should wait or halt. After 30 s it warns and gives 0, and the disk's image lacks the line. `childs-output-on-a-stuck-disk-is-confirmed` lists the whole disk first, and so misses this.

**Cause.** crates/rollback/src/output/other.rs:119-129. The search sticks too, and no answer is taken for "nothing was written". Confirmed by the fix.

**Fix.** If a child that was not followed has dirtied any page, only a search that answers no lets the job pass a disk that stands still. To ask that of every child broke `unrelated-disk-holds-up-the-job`.

**Cost.** Such a job halts beside a stuck disk that cannot be searched, even if it never used it.

**Test.** `tests/bugs/cases/stuck-search-confirms-a-childs-output`.
