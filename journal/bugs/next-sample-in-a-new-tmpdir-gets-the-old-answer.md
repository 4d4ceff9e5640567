# `next-sample-in-a-new-tmpdir-gets-the-old-answer`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a script copies its sample to $TMPDIR/in, where the tool finds it by that variable. The submission for sample a is stopped, and its $TMPDIR is not wiped. The script is submitted for sample b, with another $TMPDIR and another `>` file. It goes on with a's job, and ends with status 0 and no warning. b.out has a's answer. The case sets PBS's variables by hand.

**Cause.** The job moved to a new `$TMPDIR` only if its command named that. Otherwise the old inputs were checked, and the new were never looked at.

**Fix.** A repeated command always moves the job to the scheduler's new `$TMPDIR`, where its inputs are compared. Where a scratch directory differs and the job cannot move, as with `mktemp -d` or `$SCRATCH`, each input in the old one is compared with its namesake in the new.

**Cost.** Inputs must be staged again even if the old directory is still there, and a child that uses the old name halts the job.

**Test.** `tests/bugs/cases/next-sample-in-a-new-tmpdir-gets-the-old-answer`.
