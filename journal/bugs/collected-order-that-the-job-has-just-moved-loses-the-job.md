# `collected-order-that-the-job-has-just-moved-loses-the-job`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job reads todo/1, and moves it to served/. A cleaner empties served/. A worker is killed. The job halts, as todo/1 is missing, and so does every resume. The order is nowhere, and its result was only in the job's memory.

**Cause.** crates/rollback/src/tracker/renaming.rs keeps no link for a file that only moves. The fix of job-is-lost-when-a-file-that-it-moved-is-collected covers only moves from before the cut. Read; the outcome fits it.

**Open.** No fix has been tried yet. A link of ours would show in the count of links, and `gzip` refuses such a file. A copy would make each rename as slow as the file is large.

**Test.** `tests/bugs/cases/collected-order-that-the-job-has-just-moved-loses-the-job`.
