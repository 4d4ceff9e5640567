# `standby-dies-with-every-daemon`

**Found by** the model that fixed `standby-that-dies-with-its-daemon-is-not-replaced`.

**Showed.** After a takeover, every node's service was restarted at once. The job stood still, with its checkpoint, until `resume`.

**Cause.** The new launcher dies with its daemon, and a daemon kept its launcher's terms only in memory.

**Fix.** A standing daemon keeps a note in its store of each job whose launcher is a deputy, or for which it has a deputy (`node/src/lifeline/charges.rs`). The next daemon of that build and address starts a deputy for each, which judges as any other does. A launcher of the user's that is still heard is not noted: after a restart of all nodes, nobody could tell a lost one from a paused one. Nor does it cover the seconds between a deputy's claim and its first calls to the daemons.

**Cost.** One small synced write on each node at a takeover, on a thread of its own.

**Test.** `tests/bugs/cases/standby-dies-with-every-daemon`. The promise check kills such a launcher in `kill-all` again.
