# The copy of the output spoilt a job's end

**Showed.** In a review of [the copies of finished output](resume-empties-a-finished-jobs-output.md), in two ways.
A command had raised its own `ulimit -f`, and written beyond the launcher's, which then died of `SIGXFSZ`. And with one block free in the job's directory, the exit could not be recorded.

**Cause.** The copy ignored that limit. Its length was held to half of the free bytes, but a short one takes a whole block.

**Fix.** No copy is made that is beyond the limit, and 4 MiB are left for the record.

**Test.** `tests/bugs/cases/copy-of-output-kills-the-launcher`, and `a_copy_leaves_room_for_the_record` in `crates/rollback/src/output/copies.rs`.

**Cost.** Such output cannot be put back if `resume >out` empties it. That gives 125.
