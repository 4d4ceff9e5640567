# idle-forked-child-is-killed-at-exit

**Showed.** A child that slept or waited after the program's end was killed before it had written its result, and the status was 0. So it went with `(sleep 25; finish) &`, and with one that waited for a lock or a named pipe.

**Cause.** An idle child was taken for a watchdog, unless its descriptors hinted at unfinished work. Nothing tells the two apart.

**Fix.** There is no more guessing. Idle children have 35 s, and if any is then killed, status 0 becomes 125. A user who knows better gives `--kill-idle-children`.
Two kinds leave the status alone, since they would do nothing more on Linux either: forked children that are all in `pause` with no timer, and a `sleep` that nobody waits for.

**Test.** `tests/bugs/cases/idle-forked-child-is-killed-at-exit`, and the unit tests in `patience.rs`.

**Cost.** A program that leaves a daemon behind, or a watchdog that does not notice its end, needs that option to succeed, and its job ends 35 s later.
