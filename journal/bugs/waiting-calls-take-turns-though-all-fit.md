# `waiting-calls-take-turns-though-all-fit`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -u 2048`, 950 threads each wait for requests on a pipe of their own, and one is asked at a time. The job answers some tens of requests a second. Release 0.4.0 answers over ten times as many, since a thread for each call fits the limit.

**Cause.** Since the fix of `waiting-threads-count-twice-against-the-limit`, calls take turns from seven eighths of an estimate (crates/origin/src/pool.rs:138). A call that is out of turn waits for its turn, though it is ready. Read, and the control fits.

**Open.** The thread that deals the turns now polls the streams of the calls that are out of turn, and lets a ready one in at once. On busy cores the job then answers a sixth to two fifths as many requests as with no turns,
where it answered an eighteenth. The case draws its line at a sixth, so it holds in most runs but not in all. What the rest of the time goes to has not been found.

Left to try: begin turns by the user's real count of threads, and not by the estimate. Here all 1,941 would have fitted in 2,048. That needs a smaller reserve than the cases at the very limit have been tried with.
To undo the turns would bring back a halt, for programs with over half as many waiting threads as the limit.

**Test.** `tests/bugs/cases/waiting-calls-take-turns-though-all-fit`.
