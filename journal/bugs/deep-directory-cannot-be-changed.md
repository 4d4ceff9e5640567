# `deep-directory-cannot-be-changed`

**Found by** a model that wrote none of the code, testing real programs and public reports.

**Showed.** a program makes and enters 45 directories of 100 letters, by relative names. Linux allows that. Here `mkdir` fails with ENAMETOOLONG at level 40, and Tessellate says nothing. Go's own TestRemoveAllLongPath fails so. It is rare in real work.

**Cause.** each change goes by its whole path, behind the fence's own (crates/origin/src/files/guard.rs:373, crates/rollback/src/log/fence.rs:128). The two together must fit in 4,096 bytes. Confirmed with strace.

**Fix.** The job halts, and names the limit. To make the change by a short path would go round the fence.

**Cost.** Such a program still cannot run with checkpoints.

**Test.** `tests/bugs/cases/deep-directory-cannot-be-changed`.
