# child-finds-programs-former-output

**Showed.** A command wrote to `/proc/$PPID/fd/1` after the program had redirected its output. The bytes went to the old file, and the status was 0. So it was with 0, 2 and `cwd`.

**Cause.** The program's pid is the launcher's, whose first thread kept what the launcher began with.

**Fix.** That thread has a table and a working directory of its own, and does no work. Whenever the program changes one of those four, the thread follows before the call returns.
It holds the files by `O_PATH`, which can be opened through `/proc`, but keeps no pipe open, breaks no lease and releases no lock.

**Cost.** A hand-over to that thread for each such change. Where a container's filter forbids `unshare`, `cwd` does not follow.
