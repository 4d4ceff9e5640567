# An emptied undo directory passed for an empty log

Before the first checkpoint, only the directory was looked for. Cleaners of scratch space delete files and leave directories, so the job started again and repeated its changes.

Now the log's floor must be there. It is written before any node is started, so a job that never ran is not refused.
