# A named semaphore was not shared with a started program

**Showed.** Both held it at once, and a post woke nobody.

**Cause.** The program's mapping of its file was a copy.

**Fix.** It is [direct](mapping-misses-other-processes-stores.md), and stays so.

**Test.** `tests/bugs/cases/semaphore-is-not-shared-with-started-program`, and the guest `map_file_direct.c`.
