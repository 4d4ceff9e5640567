# `collected-large-file-halts-a-recovery`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** The job renames a file of 4 MiB that it did not write, and another process deletes it. A node is lost before the next checkpoint. The job halts, since the file is missing.

**Cause.** Only a file of up to 1 MiB was copied for a rename. A link would show in its count, and `gzip` refuses such a file.

**Fix.** The launcher keeps a descriptor of up to 64 larger ones until the next commit, and a recovery copies from that. A new launcher has none, and there is none on a file server, where it would leave a hidden name. Then the job still halts until the file is put back.

**Cost.** Such a file keeps its room until the next checkpoint.

**Test.** `tests/bugs/cases/collected-large-file-halts-a-recovery`.
