# `childs-threads-outlive-its-exec`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** A forked child has a thread that appends to a file, and calls execve. The new program appends the last line. Natively that is the end of the file. Here the old thread writes after it.

**Cause.** crates/origin/src/process/placeholder/mod.rs:191 starts the new program first. The other threads are doomed only afterwards, by make_real, and their calls are served until they hear of that.

**Fix.** The child's other threads are stopped before its program is tried, and go on if that fails.

**Test.** `tests/bugs/cases/childs-threads-outlive-its-exec`.
