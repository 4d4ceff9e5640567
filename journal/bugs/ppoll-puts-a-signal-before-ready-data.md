# `ppoll-puts-a-signal-before-ready-data`

**Found by** a model that tested forks, signals and calls, and wrote none of them.

**Showed.** The program blocks SIGCHLD, and reads a child's pipe in a loop of `ppoll`, which unblocks it, until the handler has run. The child writes 4,000 bytes and ends. Natively all are read, since the signal is taken only when nothing is ready. Here the loop ends early, and the status is 0.

**Cause.** crates/linux/src/signal/mask.rs:19 gives EINTR for a pending signal before any descriptor is looked at. Only read; the control fits.

**Fix.** Before a thread takes a signal, an unfinished `poll`, `select` or `epoll_wait` of any kind is tried once more, without waiting (`finish_if_ready`). So a signal does not overtake earlier data, whatever wound the call back.

**Test.** `tests/bugs/cases/ppoll-puts-a-signal-before-ready-data`.

**Cost.** One more message for each wait that is interrupted.
