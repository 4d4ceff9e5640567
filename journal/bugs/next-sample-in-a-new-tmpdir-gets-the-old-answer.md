# `next-sample-in-a-new-tmpdir-gets-the-old-answer`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a script copies its sample to $TMPDIR/in, where the tool finds it by that variable. The submission for sample a is stopped, and its $TMPDIR is not wiped. The script is submitted for sample b, with another $TMPDIR and another `>` file. It goes on with a's job, and ends with status 0 and no warning. b.out has a's answer. The case sets PBS's variables by hand.

**Cause.** TMPDIR never counts as a difference (crates/launcher/src/parameters/mod.rs:22), not even with another `>` file, as SCRATCH does (:69-71). The job moves only if the command names it or the old one is lost (crates/launcher/src/options.rs:120). So the old inputs are checked, and the new are never looked at. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/next-sample-in-a-new-tmpdir-gets-the-old-answer`.
