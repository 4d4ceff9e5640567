# `snapshot-of-the-last-moment-passes-on-another-machine`

**Found by** a review of what [a fix](snapshot-of-the-last-moment-repeats-lines.md) leaves.

**Showed.** One volume has the job's directory and the state directory. It goes back to a snapshot from the launcher's last 2 s, and the job goes on from another machine. Lines on another file system come twice.

**Cause.** The only note of the log's length that outlasts the snapshot is on the first machine, and the stores hear only every 2 s.

**Open.** A store could be told that length before each change, with no sync. That is a round trip for each new file, and a new field in its ledger. It has not been built.

**Test.** `tests/bugs/cases/snapshot-of-the-last-moment-passes-on-another-machine`.
