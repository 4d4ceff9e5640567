# A replaced launcher exited 0 over output that had been undone

**Showed.** A launcher lost its way to etcd as the program ended. A standby put the output back, and the first launcher exited 0.

**Cause.** When the exit could not be recorded, the undo directory's fence and the stores' refusals were only warnings.

**Fix.** An exit that is not recorded stands only if the undo directory is still ours, no store knows of a newer epoch, and a majority of the stores
is closed, so that no epoch can be opened. Otherwise the launcher halts.

**Test.** `tests/bugs/cases/replaced-launcher-exits-0-over-undone-output`.

**Cost.** A job that can reach neither its record nor most of its nodes at its end gives 125.
