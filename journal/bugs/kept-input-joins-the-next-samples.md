# `kept-input-joins-the-next-samples`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** For each sample with no result yet, a loop appends its lanes to reads, runs, keeps the result only on success, and does `rm -f reads`. The run of a is stopped. The guard fails the rm with EBUSY, and lets the script go on. So b is run on the reads of a and b, and that result is kept. The next submission skips b, and is refused for a, whose input has changed. A regression: b's result used to be right.

**Cause.** crates/hosts/src/guard/watch.rs:101 fails a call that natively cannot fail, so that nobody checks it. Only read; the control fits.

**Fix.** The guard fails no call. It ends a script that would remove an unfinished run's input.

**Test.** `tests/bugs/cases/kept-input-joins-the-next-samples`.
