# The spare log had only the later copy of a file

**Showed.** The job moved a large older file, a child shortened it, and the job wrote it. The undo log was lost before the next commit. `resume` took the child's version for the checkpoint's.

**Cause.** The spare had room for the second copy and not for the first, and nothing showed that there had been two.

**Fix.** While the spare lacks one copy of a file, it takes no other. So `resume` halts and names the file, as for any that had no room.

**Test.** `a_later_copy_in_the_spare_log_does_not_pass_for_one_that_had_no_room`, in `crates/origin/tests/files/rollback/children.rs`.
