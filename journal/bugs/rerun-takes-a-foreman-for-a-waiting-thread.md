# `rerun-takes-a-foreman-for-a-waiting-thread`

**Found by** the model that was fixing rerun-takes-a-computing-thread-for-a-waiting-one.

**Showed.** Before each part, a tool's main thread looks for the file `mask`, and has another thread do the work. It is stopped in the first, the mask is added, and the command is given again. It ends with status 0, and only one part is masked.

**Cause.** A thread that had itself read, written and computed nothing since its look was taken to be waiting for the file.

**Fix.** A thread has also moved on once it has made another, or woken one from a futex. Work that it hands to a spinning thread is not seen.

**Test.** `tests/bugs/cases/rerun-takes-a-foreman-for-a-waiting-thread`.

**Cost.** A poller that wakes other threads between its looks needs `resume`.
