# `failed-job-in-etcd-loses-its-directory`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A run under --binary has its record in etcd. Its program fails after a confirmed checkpoint. The last line says that the checkpoint is kept, and to run `tessellate resume DIR`. The launcher then deletes DIR, with the undo log and the stores in it, and that command says "there is no" such directory. Here those are both copies. So is lost the only copy of an input that the program had deleted since.

**Cause.** `is_kept_for_retry` (crates/launcher/src/earlier.rs:243) reads only a record inside the directory, so `discard` (crates/tessellate/src/venue.rs:123) goes ahead. Read, and the control confirms it.

**Fix.** `is_kept_for_retry` reads the record wherever it is. If that cannot be read, and the program did not give 0, the directory stays.

**Test.** `tests/bugs/cases/failed-job-in-etcd-loses-its-directory`.
