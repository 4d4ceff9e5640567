# `many-locked-files-stop-checkpoints`

**Found by** a test of files and streams.

**Showed.** With `ulimit -n 4096`, a program has 2,200 files open and locked, as HDF5 and many databases have theirs. That is within the 3,072 that it may have. Every checkpoint fails with "saving the files that the job wrote: ...: Too many open files", and a killed node then halts the job.

**Cause.** To close any descriptor of a file releases the process's `fcntl` locks on it. So the launcher kept the two that it had opened to save and to sync each locked file.

**Fix.** It keeps at most 64 (`file/reader.rs`). Other files are read, and all are synced, by a thread with a table of descriptors of its own, whose `close` releases nothing.
To read by the program's own description was not built: the save could then be the last to close it, and release a lock that the program had taken anew.

**Cost.** A thread for each sync of a locked file, and for each block of one beyond the first 64 files.

**Test.** `tests/bugs/cases/many-locked-files-stop-checkpoints`.
