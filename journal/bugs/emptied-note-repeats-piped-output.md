# `emptied-note-repeats-piped-output`

**Found by** a model that tested backups, restores and upgrades, and wrote none of the code.

**Showed.** A job that prints down a pipe is stopped, resumed and stopped again. The second launcher's note of its progress is then cut to nothing, as by fsck or by a restore to a full disk. `resume` should give the rest or halt. It gives all that the second launcher released again, and exits 0.

**Cause.** An empty note was passed over, and the launcher's before it believed.

**Fix.** A note's file is made only with its first note. An empty one then leaves a range, so `resume` halts and asks. A note whose file has gone altogether is still not noticed.

**Cost.** A new halt, in that case only.

**Test.** `tests/bugs/cases/emptied-note-repeats-piped-output`.
