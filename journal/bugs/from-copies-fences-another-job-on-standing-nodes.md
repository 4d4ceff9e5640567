# `from-copies-fences-another-job-on-standing-nodes`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** Two jobs share standing nodes. One loses its launcher and its directory before its first checkpoint. Its user runs `resume NEW --from-copies`, as `resume` advises. That should be refused. It takes the other job, which is running and has its directory, and fences it. That job halts. Its own `resume` is then refused for good, though its directory is whole, so it can go on only without its undo log. This is from-copies-takes-over-another-job, which was mended for mirrors alone.

**Cause.** crates/launcher/src/commit/salvage.rs:142 asks whether the only job still has its record, but not if that job is in a node's own store. The state directory did know of it. Read, and the outcome fits.

**Fix.** The only job in the stores is not taken without `--job` if the state directory leads to a record of it that is readable, no copy and not out of date. Asking whenever it has a directory would refuse the documented way out of an old one. A job that this user's state directory does not know is still taken.

**Test.** `tests/bugs/cases/from-copies-fences-another-job-on-standing-nodes`.
