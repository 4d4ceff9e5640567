# A takeover killed the paused launcher over a new file

**Showed.** The job has made a file with O_APPEND since its checkpoint, which nobody else has open. A takeover kills the paused launcher, so that its status is 137 and not 125. b3363f6 did not.

**Cause.** The plan keeps a new file if it was appended to. `must_keep_inode` then asks `needs_own_inode`, which takes its one link for a name that we do not know.

**Fix.** A file that was not there at the cut has no inode to keep, so it is no reason to end a launcher.

**Test.** `tests/bugs/cases/takeover-kills-launcher-over-a-new-file`.
