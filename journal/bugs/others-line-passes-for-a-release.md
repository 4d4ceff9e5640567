# Another's line passed for a release

**Showed.** The launcher was killed just before it wrote `1` to a log. The requeued script printed `restart 1`, and the job exited 0 without its line.

**Cause.** [The search of the log](kill-during-release-to-log-stops-requeue.md) took the bytes wherever it found them, however few they were.

**Fix.** If a write of less than 4 KiB is found, [even in its place](others-bytes-pass-for-a-release-in-place.md), the job halts and asks.

**Test.** `tests/bugs/cases/others-line-passes-for-a-release`.

**Cost.** It also asks if another's line really came just before that write.
