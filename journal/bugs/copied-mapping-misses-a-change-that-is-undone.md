# `copied-mapping-misses-a-change-that-is-undone`

**Found by** a model that read the limits in the documents.

**Showed.** Another process stored to a large mapped file on tmpfs, said so, and undid the store 3 ms later. In between the job loaded the old byte.

**Cause.** Pages that the job can store to were compared with the file only at the periodic looks, and when they were saved.

**Fix.** While another process is seen to have the file mapped for writing, every call that brings news compares them. One that cannot be seen in `/proc` is still missed.

**Test.** `tests/bugs/cases/copied-mapping-misses-a-change-that-is-undone`.

**Cost.** Beside such a process each of those calls reads all the pages that the job holds. `/proc` is searched every 2 s while a copy holds unsaved stores.
