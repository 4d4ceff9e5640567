# started-program-outlives-the-job

**Showed.** A command that outlived the program by 5 s was left running. So the job gave status 0 before that had written its result, and the promise that every child is killed, with a warning, was broken.

**Cause.** That was the fix of [child-killed-at-exit-truncates-output](child-killed-at-exit-truncates-output.md).

**Fix.** Forked children and started programs have one rule (`crates/tasks/src/patience.rs`). They are waited for while they work, up to a limit, and whatever is left is then killed, with a warning,
before the outputs are synced. If that cuts work off, status 0 becomes 125. The relays that served such programs' input and output are gone.

**What had to give.** Three things are wanted: nothing runs on after the status, no status 0 stands over work that was cut off, and every job ends. Nothing tells a child that will never end from one that will,
so all three hold only if a job that kills a child fails. [So it does](idle-forked-child-is-killed-at-exit.md), unless the user excuses idle ones.

**Test.** `tests/bugs/cases/started-program-outlives-the-job`, and the unit test in `patience.rs`. Three older cases asked that a daemon outlive its job, and now ask the opposite or nothing of it:
`daemon-outlives-killed-launcher`, `daemon-with-piped-input-keeps-job-from-ending` and `child-that-is-let-go-keeps-signals-blocked`.

**Cost.** A program cannot leave a daemon behind.
