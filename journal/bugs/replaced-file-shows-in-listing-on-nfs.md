# A replaced file showed in a listing on NFS

**Showed.** After a takeover on the same machine, the program listed the old file as `.nfsXXXX`, and merged it too.

**Cause.** NFS keeps a deleted file under such a name while the old launcher has it open.

**Fix.** The program's listings leave out what a restore leaves behind: those names, drafts, and what was set aside.

**Test.** `tests/bugs/cases/replaced-file-shows-in-listing-on-nfs`.

**Cost.** The program does not see the `.nfs` names of its own deleted files either.
