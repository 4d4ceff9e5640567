# A daemon that started could delete a live one's draft

**Showed.** By reading, and then by a test. All of a user's jobs on a node share its mirror, so one job's start could fail another's checkpoint.

**Cause.** A draft is locked just after it is made. In between, it passed for a dead daemon's.

**Fix.** The lock is held while a draft is deleted, and a maker that finds its draft gone makes another.

**Test.** `a_daemon_that_starts_takes_no_draft_of_a_live_one`.
