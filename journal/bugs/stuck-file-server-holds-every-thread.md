# A stuck file server held every thread

**Showed.** A program kept a file open and left it alone. Its server stopped, and the next checkpoint held every thread until it was back.

**Cause.** The cut looks up each open file, and threads cannot be let go in the midst of it.

**Fix.** `Origin::await_disks` first looks where the cut will, and changes nothing. If that takes over 4 s the threads go on, and the checkpoint is tried again
once the server is back. For a server that stops after that look, see `file-server-sticks-in-the-midst-of-a-cut`.

**Test.** `tests/bugs/cases/stuck-file-server-holds-every-thread`.

**Cost.** The pause has one more `statx` for each open file, one more lookup for each directory with changes, and a second listing of the working directory.
