# `standby-halts-at-mkdir-p`

**Found by** a model that tested the fixes of the standby and wrote none of them. No release had it.

**Showed.** After a takeover, a program that made each directory of an absolute path was halted at the parent of the shared mount.

**Cause.** Only a command's `mkdir` of a directory that exists was taken for a look.

**Fix.** `hostfs::world` has that rule, for both.

**Cost.** None.

**Test.** `tests/bugs/cases/standby-halts-at-mkdir-p`.
