# `moved-file-loses-its-attributes`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** `mv` moves a file with an extended attribute to another mount. Natively the attribute goes with it. Here the original is deleted and the attribute is gone for good. There is one warning, and the status is 0.

**Cause.** crates/linux/src/files/change.rs:207 refuses the call with EOPNOTSUPP, which programs take for a file system without attributes. A refusal only warns. Read, and the warning fits.

**Fix.** The job sets and removes extended attributes for real, as it sets a mode. The undo log has each one's name, so a rollback returns or removes those, and leaves what others have set.

**Cost.** A change that no checkpoint would hold, as to `trusted.*`, hastens the next checkpoint, and halts a rollback past it.

**Test.** `tests/bugs/cases/moved-file-loses-its-attributes`.
