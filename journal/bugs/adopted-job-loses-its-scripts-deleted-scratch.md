# `adopted-job-loses-its-scripts-deleted-scratch`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A script makes a scratch file by `exec 3<>x; rm x`. Its program is adopted and stopped. The `resume` that is advised worked before. Now it halts: "descriptor 3 must be a file, as it was before". With `3<>NEW` it goes on rightly.

**Cause.** adopt/src/descriptors.rs:78, `shares_offset`, makes it a given file, though it has no name by which a later launcher could open it. Only read.

**Fix.** If a launcher of an adopted job is given nothing for a nameless file that was open for reading and writing above descriptor 2, it makes that again from the checkpoint, with a warning.

**Cost.** A script that still has the old file does not see what the program writes from then on. It can hand that descriptor to `resume`.

**Test.** `tests/bugs/cases/adopted-job-loses-its-scripts-deleted-scratch`.
