# `waiting-calls-fail-for-want-of-a-timer`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -i 1024`, 380 threads wait in a blocking read of a pipe, while another process of the user has 200 timers. Many of the reads fail with `EAGAIN`. Nothing is said, and the status is 0. `poll`, `select`, `epoll_wait` and `flock` fail likewise, and a blocking `write` comes back short. Release 0.4.0 has it even without the other process.

**Cause.** Each call that waits takes a timer of the launcher's, and if that cannot be made its errno goes to the program (crates/origin/src/cancel.rs:32). The limit on threads allows only for the worker's two timers (crates/sys/src/limits.rs:12). Read, and the counts fit.

**Fix.** The job halts and names `ulimit -i`, as it does when a worker cannot make a timer. The call is made again when the job is resumed.

**Test.** `tests/bugs/cases/waiting-calls-fail-for-want-of-a-timer`.
