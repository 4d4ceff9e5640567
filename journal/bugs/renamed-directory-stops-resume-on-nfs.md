# renamed-directory-stops-resume-on-nfs

- **Showed:** on NFS, the program renamed a directory that held a file which had been deleted while open. `resume` then halted over a missing `.nfsXXXX`, or brought that name back for good.
- **Cause:** `Ledger::will_move` recorded every entry of a directory that moves, and so took NFS's hidden name for one that must return.
- **Fix:** it passes over such names. That was also tried on the kernel's real NFS 4.2, in a virtual machine.
- **Test:** the case of this name, which imitates NFS.
