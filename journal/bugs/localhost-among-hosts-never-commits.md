# A job on `localhost` and another machine never committed

**Showed.** With `--hosts localhost,OTHER` the job ran, every checkpoint failed, and `doctor` found no fault.

**Cause.** Nodes send copies to the addresses that the launcher was given, so the other node looked on its own loopback.

**Fix.** When loopback is mixed with other addresses, each other node is asked what it finds there. If that is not the same store, `run` and `resume` refuse with the remedy, and `doctor` calls it a fault.
A job without checkpoints is not refused.

**Test.** `tests/bugs/cases/localhost-among-hosts-never-commits`.
