# A rollback missed a name behind a new symbolic link

**Showed.** While a job was down, its directory of results was moved, and a symbolic link put in its place. A file that the job had made there since its checkpoint stayed, to be appended to twice.

**Cause.** A restore follows no symbolic link, and took the name for absent.

**Fix.** It halts first, and says what to do. To follow the link would let whoever made it choose what is deleted.

**Test.** `a_new_file_behind_a_new_symbolic_link_is_not_taken_for_gone` in the origin's tests.
