# `adopt-gives-a-thread-anothers-files`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A thread has called `unshare(CLONE_FS | CLONE_FILES)`, so that it can work in a directory of its own. The program is adopted, with no word of that. The thread now has the first thread's directory and descriptors. It overwrites ./result in place of making sample/result, and writes its log to the wrong file. The status is 0.

**Cause.** crates/adopt/src/descriptors.rs:42 and :183 read only /proc/PID/fd and /proc/PID/cwd. crates/adopt/src/process.rs:93 checks only the seccomp filter of each thread. Read, and confirmed by the control.

**Fix.** Once the threads are stopped, each is compared with the first: descriptors, directories and umask by `kcmp`, and namespaces, user and groups through `/proc`. One that differs is refused, and the program goes on natively.

**Test.** `tests/bugs/cases/adopt-gives-a-thread-anothers-files`.

**Cost.** Where `kcmp` is forbidden, a program with several threads cannot be adopted.
