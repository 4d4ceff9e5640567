# `collected-order-that-the-job-has-just-moved-loses-the-job`

**Found by** a model that tested files shared with other processes, and wrote none of that code.

**Showed.** After its checkpoint the job reads todo/1, and moves it to served/. A cleaner empties served/. A worker is killed. The job halts, as todo/1 is missing, and so does every resume. The order is nowhere, and its result was only in the job's memory.

**Cause.** crates/rollback/src/tracker/renaming.rs keeps no link for a file that only moves. The fix of job-is-lost-when-a-file-that-it-moved-is-collected covers only moves from before the cut. Read; the outcome fits it.

**Tried.** A link of ours would show in the count of links, and `gzip` refuses such a file. An open descriptor would not outlast the launcher, and on NFS would keep a hidden name in the collector's directory. The usual kept copy costs two syncs, and would undo others' edits of a file that is still there.

**Fix.** Just after the rename, a small file is copied to the undo directory, with a checksum and no sync. A restore uses that only if the file is nowhere, its old name is free, and the copy has the length and time of the cut. It then becomes a kept link, as if the job had removed the file itself (`restore/collected.rs`). The job moves it again, so a collector sees it twice, as it does an output, and a warning says that it has come back.

The halt stays for a file over 1 MiB, with other links, moved with its directory or whose owner cannot be set, and past 64 MiB or 4,096 files between checkpoints. To copy those would make a rename as slow as its file is large.

**Cost.** Each such rename reads and writes the file once.

**Test.** `tests/bugs/cases/collected-order-that-the-job-has-just-moved-loses-the-job`.
