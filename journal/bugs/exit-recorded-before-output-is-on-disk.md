# A job was recorded as finished before its output was on disk

**Showed.** After a loss of power, `resume` gave status 0 over an empty output, and the checkpoint was gone.

**Cause.** Nothing synced the job's files before the exit was recorded and the stores were emptied.

**Fix.** `Origin::sync_outputs` syncs every file written since the last checkpoint, and the directories that changed, first. If that fails the job
halts, with its checkpoint. A job with a directory and no checkpoints knows no files, so it syncs whole file systems.

**Test.** `tests/bugs/cases/exit-recorded-before-output-is-on-disk`.

**Cost.** A job's end waits for its output to reach the disk.
