# A correction passed for the work of a child that only read

**Showed.** A file that only `gzip -dc` was told of was corrected while that ran. After a stop, the same command gave the old answer.

**Cause.** Any change to a file that only a child's command names was put down to that child.

**Fix.** What follows `<`, `-dc`, `cat` and its kin is taken to be read, and not written.

**Test.** `tests/bugs/cases/rerun-ignores-change-while-child-reads`.
