# `snapshot-beside-a-child-hides-a-marker`

**Found by** reading, while fixing [`snapshot-hides-a-marker-from-a-child`](snapshot-hides-a-marker-from-a-child.md).

**Showed.** A job's directory and its witnesses go back to a snapshot from a time when a command had run since the checkpoint. Under `--rerun-children` the job finds the forgotten run's marker, and skips its work.

**Cause.** What such a command wrote cannot be told from a forgotten run's work, so nothing was checked at all.

**Fix.** The check is made all the same.

**Cost.** With no witness, a sound job halts over what its last command left on another file system. `--trust-copy` goes on.

**Test.** `tests/bugs/cases/snapshot-beside-a-child-hides-a-marker`.
