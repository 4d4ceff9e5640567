# A rerun ignored a new hidden name

**Showed.** The program listed a directory and used names that begin with a dot. One was added while the job was stopped, and the same command gave the old answer.

**Cause.** All hidden names were left out of what a checkpoint keeps of a listing.

**Fix.** They count as others do. Left out are only those that we, file systems, editors and workflow engines make by themselves (`BY_TOOLS` in
`crates/origin/src/undo/inputs/searches.rs`), and those in the home directory itself (`rerun-ignores-a-hidden-name-like-a-tools`, which is open). A requeue is the same submission, and goes on with what it had listed, as before.

**Test.** `tests/bugs/cases/rerun-ignores-a-new-hidden-name`.

**Cost.** A hidden file from a tool that is not on the list has the same command refused. `tessellate resume` goes on.
