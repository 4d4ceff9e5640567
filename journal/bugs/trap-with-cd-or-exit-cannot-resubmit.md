# `trap-with-cd-or-exit-cannot-resubmit`

**Found by** a model that tested these fixes and wrote none of them.

**Showed.** A script's trap for USR1 begins with `cd $dir || exit`, and then saves a log and submits the job again, by a function from another file or by `$QSUB`. Script and run are warned. The script is ended inside its trap, and nothing is queued. A regression of c57f5305.

**Cause.** guard/trap.rs `commands` drops what follows `cd ||`, so `may_exit` is false, and `parting` grants only steps that the text names. Read, and confirmed by the control.

**While it was open.** A fix was built in f06edb97: any `exit` counted again. This case held. But it gave [`trap-with-cd-or-exit-frees-the-steps-after-a-wait`](trap-with-cd-or-exit-frees-the-steps-after-a-wait.md). A wrong answer is worse than this bug, so that fix was undone. Left to try: grant a trap's steps only once its signal has been seen.

**Fix.** Nothing reads a script any more: [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The case gives it, and the script then takes all of its steps.

**Test.** `tests/bugs/cases/trap-with-cd-or-exit-cannot-resubmit`.
