# `waiting-calls-take-turns-though-all-fit`

**Found by** a test of the changes to limits after 0.4.0.

**Showed.** Under `ulimit -u 2048`, 950 threads each wait for requests on a pipe of their own, and one is asked at a time. The job answers some tens of requests a second. Release 0.4.0 answers over ten times as many, since a thread for each call fits the limit.

**Cause.** Since the fix of `waiting-threads-count-twice-against-the-limit`, calls take turns from seven eighths of an estimate (crates/origin/src/pool.rs:138). A call that is out of turn waits for its turn, though it is ready. Read, and the control fits.

**Fix.** The thread that deals the turns polls the pipes, sockets and the like of the calls that are out of turn, and lets a ready one in at once. In one run on busy cores that gave 926 requests, for 1,169 with no turns.

**Cost.** Each request to a thread that was out of turn takes a poll of all those streams, and puts another out. Waits for locks, children and signals still go by turns alone.

**Test.** `tests/bugs/cases/waiting-calls-take-turns-though-all-fit`.
