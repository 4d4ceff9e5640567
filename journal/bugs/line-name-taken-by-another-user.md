# A line's name, taken by another user, hung the job

**Showed.** Another user bound the socket names of later epochs and never accepted. After a recovery the first system call never returned.

**Cause.** `connect` blocked, and the peer's user was checked only after it.

**Fix.** It does not block. A worker that gets no line makes its calls through the mesh, as it does on any other machine.

**Test.** `tests/bugs/cases/line-name-taken-by-another-user`.
