# `adopted-mapping-of-a-replaced-file-turns-to-zeroes`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A program maps an index, private and read-only. The file is then replaced by a copy, as `rsync` does; a deleted scratch file is alike. The program is adopted. It gives the pages back with MADV_DONTNEED, and reads them again. Linux gives the file's bytes. The job gives zeroes, with status 0 and no warning. So does a part that `mremap` adds. Nor does the mapping follow the program's own later writes to that file.

**Cause.** crates/adopt/src/layout.rs:96 and :103 turn a private mapping whose path no longer leads to its file into anonymous memory, with its present bytes. That is so even when the process still has the file open. Read, and confirmed by the control.

**Fix.** The mapping is backed by the process's descriptor of that file. Without one, it is backed by a copy of what it shows, unless it is code.

**Cost.** The copy takes memory on the launching machine. It cannot know what lay under a page that the program had written, nor beyond the mapping's end.

**Test.** `tests/bugs/cases/adopted-mapping-of-a-replaced-file-turns-to-zeroes`.
