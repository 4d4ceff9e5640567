# `anothers-set-aside-refuses-a-private-log`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. Two samples run in one directory. Each one's script begins a log of its own anew, and its job appends to that. Both are stopped, and both scripts are given again. The first goes on, and sets its script's new line aside. The second is now refused: "another process has cut or rewritten it". They share no file. Both went on before.

**Cause.** rollback/src/restore/others.rs:411, `is_shared_with_jobs`, takes any recent set-aside in the directory for lines out of this file. Only read.

**Fix.** What has been set aside in a directory no longer counts, since nothing says which file it came from.

**Test.** `tests/bugs/cases/anothers-set-aside-refuses-a-private-log`.
