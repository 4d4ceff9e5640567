# Damage to the undo directory went unnoticed

**Showed.** With a changed byte in the log's last record or in a kept copy, or with a log missing, a resume gave a wrong file and status 0.

**Cause.** A damaged last batch looked torn, a missing log looked empty, and copies had no checksum.

**Fix.** An empty batch follows each one that has been synced, `floor` lists the logs, and a copy ends with a checksum. Damage halts the
job, since what was lost is nowhere else.

**Test.** `tests/bugs/cases/damaged-undo-directory-goes-unnoticed`.

**Cost.** Two more syncs for each generation's log. Copies are read and hashed, so a file system can no longer share their blocks.
