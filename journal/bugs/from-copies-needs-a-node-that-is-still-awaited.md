# `from-copies-needs-a-node-that-is-still-awaited`

**Found by** the model that fixed `from-copies-needs-a-node-that-was-lost-long-ago`.

**Showed.** A job on two nodes loses one, and is resumed with both still named. Its directory is lost. `--from-copies` needs `--trust-copy`, which in 0.2.0 it did not.

**Cause.** The job keeps both stores on its roll, so that it goes on by itself from whichever comes back.

**Open.** No fix is known. A recovery on one store and a salvage from the other would share no store, so neither could fence the other. One of them must have the user's word. 0.2.0 refused the recovery, where no user is at hand: see `whole-copy-on-a-restarted-node-cannot-be-resumed`.

**Test.** `tests/bugs/cases/from-copies-needs-a-node-that-is-still-awaited`.
