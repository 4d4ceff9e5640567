# `scratch-directory-is-taken-for-a-lock`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** REGRESSION. A Python script has a `tempfile.TemporaryDirectory()` in $TMPDIR at a checkpoint, and later removes it. Another job's log appears beside the script. A node is lost. 10ef0cda went on. Now the job halts: "the job had /tmp/tmpXXXXXXXX locked at its checkpoint". The script takes no lock and lists nothing: its imports do. So it is with one small file in the directory, if others remove any name beside the script.

**Cause.** rollback/src/restore/turns.rs `lost_names`, `is_bare_lock` and `check_turns` take any removed directory for a `mkdir` lock. Only read.

**Fix.** For a guard that may be scratch, a name that has come or gone counts only in a directory that the job listed while it had the guard (`may_guard`).

**Test.** `tests/bugs/cases/scratch-directory-is-taken-for-a-lock`.
