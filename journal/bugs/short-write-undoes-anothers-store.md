# `short-write-undoes-anothers-store`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A job holds over 8 MiB of a mapped file, and its write is cut short in the middle of a page. Another process's store to the rest of that page is undone, with status 0.

**Cause.** Such a page is known only by its hash, which cannot vouch for a part. Only the pages in which the write was meant to begin and end were kept whole, and any other was trusted.

**Fix.** The pages between are kept too, until the next change, and a page that nothing vouches for is a conflict.

**Cost.** A write over such pages reads up to 1 MiB once more.

**Test.** `tests/bugs/cases/short-write-undoes-anothers-store`, and a unit test in `baselines.rs`.
