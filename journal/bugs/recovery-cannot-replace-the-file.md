# A recovery could not replace a file

**Showed.** Jobs were lost to a failed `unlink`, a colleague's file in a sticky directory, a file that was bound by itself, and the rename
of a tree with a closed directory in it.

**Cause.** A restore unlinked and rebuilt every file that had been kept or written, and a rename had to list the whole tree.

**Fix.** Files are compared, and written in place if they differ. A directory that cannot be listed is moved back as it is.

**Test.** `tests/bugs/cases/recovery-cannot-replace-the-file`.

**Cost.** If an earlier launcher may still be alive, a written file must still be replaced, and the job halts if it cannot be.
