# `rollback-is-unnoticed-without-extended-attributes`

**Showed.** rollback-is-unnoticed-on-another-machine, where the working directory can have no extended attribute, as on NFS 3.

**Cause.** no witness is left, and a new name cannot be told from one that the user made during the stop.

**Tried.** witnesses in /var/tmp and on the working directory. A file beside the output would do, but programs list, pack and remove their directories. Also a halt at any new name in a working directory on another file system, if no witness is left. This case then held, but a sound job halted too once its user had made one file there during the stop, so at first that was not kept. After the rollback nothing is left that differs between the two.

**Fix.** The halt is back (`rollback/src/restore/unwitnessed.rs`). It needs a working directory on another file system than the job's, no witness at all, and a new name there that the undo log does not know. The halting launcher leaves new witnesses, so a note in the undo directory keeps a second `resume` from passing.

**Test.** `tests/bugs/cases/rollback-is-unnoticed-without-extended-attributes`.

**Cost.** A sound job in that state halts too, and goes on with `--trust-copy`. Names below the working directory, or elsewhere, are not looked at.
