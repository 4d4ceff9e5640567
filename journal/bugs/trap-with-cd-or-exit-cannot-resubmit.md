# `trap-with-cd-or-exit-cannot-resubmit`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A script's trap for USR1 begins with `cd $dir || exit`, and then saves a log and submits the job again, by a function from another file or by `$QSUB`. Script and run are warned. The script is ended inside its trap, and nothing is queued. A regression of c57f5305.

**Cause.** guard/trap.rs `commands` drops what follows `cd ||`, so `may_exit` is false, and `parting` grants only steps that the text names. Read, and confirmed by the control.

**Fix.** The rule for `cd DIR ||` is undone, so any `exit` counts again.

**Cost.** If such a script is warned itself, it [can make its marker](script-with-a-trap-notes-an-unfinished-run.md), as before that rule.

**Test.** `tests/bugs/cases/trap-with-cd-or-exit-cannot-resubmit`.
