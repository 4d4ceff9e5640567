# `blocking-wait-sees-a-script-end-early`

**Found by** a model that fixed a bug near it, by reading.

**Showed.** A checkpoint lets a script finish. A thread's blocking `wait` then returns with megabytes unread. On Linux it blocks until they are read.

**Cause.** A script may have left its writer in the background. If its end were withheld from such a `wait`, the job might hang.

**Open.** [The end is withheld](command-that-ran-ahead-is-seen-to-end-early.md) only from a `wait` that cannot hang by it. Left to try: have the tracer note whether the script waited for every writer.

**Test.** `tests/bugs/cases/blocking-wait-sees-a-script-end-early`.
