# Odd settings gave no clear error

**Showed.** `--patience 1d` failed with "Invalid argument". A blocked SIGBUS killed every worker. A low `ulimit -u` was an "internal error".
With standard output closed, the output vanished with status 0.

**Cause.** The kernel takes no keep-alive time over 32,767 s. Workers kept the mask that they inherited. The standard library panics if it
cannot start a thread, and opens `/dev/null` on a closed descriptor.

**Fix.** The keep-alive time is clamped, and a patience of over a year is refused. The traps are unblocked where their handlers are
installed. That panic is reported as the limit that it is. A closed standard descriptor is filled first, with one that fails with `EBADF`
when it is used.

**Later.** About 3 starts in 100 under a low `ulimit -u` still showed a panic, from a thread that a worker's heartbeat starts. The worker's hook now knows that shortage, as the launcher's does.

**Test.** `tests/bugs/cases/odd-settings-give-no-clear-error`.
