# `signals-trickle-in-for-ever-after-a-recovery`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** The program counts a real-time signal. Four come, half a second apart, and a worker is killed. After the recovery 200 more are sent over 4 s. They reach the program at two a second, so the backlog grows for as long as they come. Ten seconds after the last, it is told to finish, and prints about 30 for 204, with status 0.

**Cause.** crates/tasks/src/outside.rs:87. A new signal that finds a repeat waiting is queued with that repeat's `gap`, here 500 ms, and hands that on to the next. Read; the rate fits it.

**Fix.** A new signal that waits behind repeats has its own gap, so the backlog cannot grow. Real-time signals of one number have none.

**Test.** `tests/bugs/cases/signals-trickle-in-for-ever-after-a-recovery`.
