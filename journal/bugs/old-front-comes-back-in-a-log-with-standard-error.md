# `old-front-comes-back-in-a-log-with-standard-error`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** The script is `step >report; tessellate run -- tool >>report 2>&1`. After a stop the step gives another result. The old one comes back, and the new one is set aside.

**Cause.** [The rule for a new front](old-front-comes-back-before-appended-output.md) leaves out a file that is standard error too, or that the launcher's parent or the scheduler writes.

**Before the fix.** Such a file is most often a log. Our own messages lengthen its front, and its banner differs at each submission. The rule was built for standard error too. The same command was then refused in this case, though the new result has the old length, and so it was for an ordinary banner.

**Fix.** By [the rule](../failures/all-as-it-was.md), what stood in front of the job's output is an input. Other bytes there, or none, have the command refused (`restore/begun.rs`).

**Test.** `tests/bugs/cases/old-front-comes-back-in-a-log-with-standard-error`.
