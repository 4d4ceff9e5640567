# `resume-blanks-a-rewritten-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A job's launcher is killed. Another run empties its `2>err`, and begins with the same lines. `resume`, with another standard error, blanks one of them.

**Cause.** The file has the same inode, and the same bytes at the same place.

**Fix.** An earlier launcher's file is left alone if it goes on past the job's last write with anything but our messages.

**Cost.** The old file then keeps lines that the new one has again. If the other run wrote the very same bytes and no more, or the job is given that file again by `2>>`, nothing tells it from the job's own.

**Test.** `tests/bugs/cases/resume-blanks-a-rewritten-standard-error`.
