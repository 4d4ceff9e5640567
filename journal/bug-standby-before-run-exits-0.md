# A standby that came before `run` gave the last job's 0

**Showed.** With a key or a directory that had been used before, a standby that started first said that the job had finished, and exited 0.

**Cause.** It believed any finished record, even one that it had never seen running.

**Fix.** It waits for another job. If none comes in 10 s and the finished job is its directory's, it checks that job's output and gives its status, as `resume` does.
It never answers for a job that had finished in another directory: after a minute it halts.

**Test.** `tests/bugs/cases/standby-before-run-exits-0`.

**Cost.** A standby that comes after the end takes 10 s, or halts if it does not share the directory. One that is over 10 s early in a reused directory cannot be told from a late one, and gave the status of the job that was there. So [it now halts in either case](bug-early-standby-gives-the-last-jobs-status.md).
