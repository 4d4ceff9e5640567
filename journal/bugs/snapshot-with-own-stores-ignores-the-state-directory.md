# `snapshot-with-own-stores-ignores-the-state-directory`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** The job's directory and the nodes' --store directories go back to one snapshot, as when a cluster's machines or their volume are reverted. The output and the user's state directory are on another file system. That state directory names a later checkpoint, which was confirmed. `resume` should halt. It goes on from the older checkpoint without a word, appends the same 100 lines again, and exits 0. With --nodes the same steps halt (rolled-back-file-system-repeats-lines), even with no state directory.

**Cause.** Stores are taken to outlast the directory unless they are named node-N. For any others crates/launcher/src/witness/mod.rs:137 notes revision 0, and the check at :53 does not look at the checkpoint that is noted beside it. :80 turns the guard on appended files off too. Read, and the log shows the note.

**Fix.** The state directory is told the revision of every job that takes checkpoints, wherever its stores are.

**Test.** `tests/bugs/cases/snapshot-with-own-stores-ignores-the-state-directory`.

**Cost.** Its file is rewritten every 2 s for those jobs too.
