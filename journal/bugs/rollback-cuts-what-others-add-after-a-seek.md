# A rollback cut off what others had added, if the job did not use `O_APPEND`

**Showed.** Jobs that share a file of results may seek to its end under a lock, as is usual on NFS. When one of them went back to its checkpoint, the others' later results were lost in silence.

**Cause.** Others' bytes were looked for only in files that the job had opened to append, or had been given open.

**Fix.** A file whose old end is where the job first writes is watched as one that it was given. And if any file has grown although the log shows no write since the cut, its end is set aside.

**Test.** `what_others_add_is_set_aside_even_if_the_job_seeks_to_the_end` in the origin's tests.

**Cost.** Two more calls for each write to such a file, and one more field in checkpoints.
