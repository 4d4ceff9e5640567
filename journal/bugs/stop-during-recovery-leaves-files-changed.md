# A stop during a recovery left files changed

**Showed.** A job with no checkpoint was stopped while it recovered. It said that it would start afresh, and left its changes in the user's
files.

**Cause.** Between epochs a stop exited at once.

**Fix.** Without a checkpoint it waits for the driver, which steps down as soon as it has fenced the stores. A second Ctrl-C still exits at
once, and says that the files are not undone.

**Test.** `tests/bugs/cases/stop-during-recovery-leaves-files-changed`.

**Cost.** Such a stop may wait some seconds for a silent node.
