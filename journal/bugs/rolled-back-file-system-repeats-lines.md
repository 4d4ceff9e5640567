# A rolled-back file system repeated lines in output on another

**Showed.** The job's directory, its stores and the state directory went back to a snapshot together. The job then appended the same 100 lines again to a file elsewhere, and exited 0.

**Cause.** Every witness of the record's revision shared the directory's fate, and a snapshot keeps the seal's inode.

**Fix.** When no witness is on another file system, the checkpoint keeps the times for which the job is said not to have run (`undo/absences.rs`). The job halts before it opens, to add to it, a file on another file system that it does not know and that was last written in such a time. `--trust-copy` goes on. A forgotten run that only made, moved or removed names, or whose file has been written again since, is still not noticed.

**Test.** `tests/bugs/cases/rolled-back-file-system-repeats-lines`.

**Cost.** It is a halt, since the log that could undo those lines is gone. It also comes if somebody else wrote that file while the job was stopped. The image's format changes.
