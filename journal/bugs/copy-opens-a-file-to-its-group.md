# `copy-opens-a-file-to-its-group`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A private file has an access list that lets one colleague read it. Python's `shutil.copy2` copies it. Natively the copy has the same list. Here the copy has none, and mode 640, so the whole group can read it. The status is 0, with no warning.

**Cause.** crates/linux/src/files/change.rs:204-205 fails the setting of an access list in silence. The program then calls `chmod` with the original's mode, whose group bits are the list's mask. Read, and the outcome fits.

**Fix.** An access list is set for real, and a rollback undoes that: see `moved-file-loses-its-attributes`.

**Test.** `tests/bugs/cases/copy-opens-a-file-to-its-group`.
