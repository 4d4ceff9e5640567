# Deleted files that had been mapped kept their space

**Showed.** A program that mapped, unmapped and deleted one temporary file after another filled its disk, and gave a wrong sum.

**Cause.** The origin heard of no unmapping, and closed unused files only when 64 were open, however large they were.

**Fix.** It hears of each, and asks for a sweep once files of 1 MiB in all have lost a mapping. A thread's latest file is no longer spared once its
mapping has been made.

**Test.** `tests/bugs/cases/deleted-mapped-files-keep-their-space`.

**Cost.** Mapping or unmapping a file makes up to three more calls to the origin. Unmapping a large one also lists every node's mappings.
