# A stalled reader made SIGTERM hang

**Showed.** With a reader that took nothing, the launcher never exited after SIGTERM.

**Cause.** The wait for held output to be released had no limit.

**Fix.** A launcher that has been told to end gives up after 5 s without progress. The checkpoint, or the stored ending, has the rest for `resume`. The status is never 0 then.

**Test.** `tests/bugs/cases/stalled-reader-makes-sigterm-hang`.

**Cost.** After a stop, a reader that pauses for 5 s gets the rest only from `resume`.
