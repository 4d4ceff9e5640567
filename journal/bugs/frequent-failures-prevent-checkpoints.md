# Frequent failures prevented every checkpoint

**Showed.** A job whose nodes failed more often than each half interval never took a checkpoint.

**Cause.** The first fix of [the limit on recoveries](recovery-limit-is-reset-by-an-empty-checkpoint.md) made each epoch wait that long, though it may be hours.

**Fix.** An overdue checkpoint waits for 10 s at most.

**Test.** `tests/bugs/cases/frequent-failures-prevent-checkpoints`.
