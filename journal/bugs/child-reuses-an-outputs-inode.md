# A job halted or hung if a child had replaced its output

**Showed.** A child removed a file that the program had written, and made a link of that name. The job ended with 125. With a named pipe, it hung.

**Cause.** The new thing had the file's name and inode number, so it was opened to be synced.

**Fix.** Only a regular file is taken for a tracked one.

**Test.** `tests/bugs/cases/child-reuses-an-outputs-inode`.
