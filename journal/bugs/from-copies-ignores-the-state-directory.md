# `--from-copies` went back although the state directory was there

**Showed.** One node was away and one had been rolled back to a snapshot. The job went on from an older checkpoint than the last that was confirmed.

**Cause.** Only the nodes were asked, and those that answered could not know.

**Fix.** The user's state file names each checkpoint before it is confirmed, with its epoch. A salvage that finds only an older one is refused before it fences anything.
If that file is lost too, nothing can tell, which is the open `from-copies-trusts-a-rolled-back-disk`.

**Test.** `tests/bugs/cases/from-copies-ignores-the-state-directory`.

**Cost.** With standing nodes or `--store`, one more small synced file for each commit.
