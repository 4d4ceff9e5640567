# `rerun-ignores-a-listed-file-that-became-a-directory`

**Found by** a model that tested reruns and workflow engines, and wrote none of the code.

**Showed.** Python's os.walk collects the reads. After a stop, a placeholder file becomes a directory with more reads. The same command gives 0 without them.

**Cause.** The program learns each entry's kind from `getdents`. crates/identity/src/searches.rs:183 keeps only names. Only read.

**Fix.** A listing keeps each entry's kind.

**Cost.** Format 4 has a number for each listed name.

**Test.** `tests/bugs/cases/rerun-ignores-a-listed-file-that-became-a-directory`.
