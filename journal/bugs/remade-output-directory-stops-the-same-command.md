# `remade-output-directory-stops-the-same-command`

**Found by** a model that wrote none of the code, testing real programs and public reports.

**Showed.** a program checks its output directory with `stat`, and writes there. It is stopped, and the directory is deleted. The same command makes it again, and then refuses the job for its own act: it "has changed in kind or permissions". Every retry gives 125, until a person runs `chmod` or `resume`. After `resume`, the directory is closed to the user's group. Any Java job meets this with no deletion, when it goes on from a machine that has no /tmp/hsperfdata_USER yet.

**Cause.** crates/rollback/src/restore/directories.rs:56 makes a missing parent with mode 0700, since `image.parents` has no modes. crates/identity/src/searches.rs:57 then compares that with what the job saw. The control confirms it.

**Fix.** A checkpoint has the attributes of the directories above the job's files, and one that is made again gets them.

**Cost.** None.

**Test.** `tests/bugs/cases/remade-output-directory-stops-the-same-command`.
