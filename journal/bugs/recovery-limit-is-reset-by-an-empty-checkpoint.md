# An empty checkpoint reset the limit on recoveries

**Showed.** A job that failed at every real checkpoint neither left the node out nor halted.

**Cause.** The interval was counted from the last commit, so after a recovery a checkpoint was overdue at once. It held milliseconds of
work, and passed for progress.

**Fix.** An epoch's threads run for at least half an interval, or 10 s if that is less, before its first timed checkpoint.

**Test.** `tests/bugs/cases/recovery-limit-is-reset-by-an-empty-checkpoint`.

**Cost.** A job that fails more often than that makes no progress, and halts after 30 recoveries.
