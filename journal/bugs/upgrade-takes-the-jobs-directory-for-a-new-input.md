# `upgrade-takes-the-jobs-directory-for-a-new-input`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION against 10ef0cda. Its job reads out/x, renames out to old, makes a new out and writes out/x. It is killed before any checkpoint. This release's `resume`, or the same command, keeps the new out as input: status 0 with 2 for 1, and the user's file is set aside. 10ef0cda itself gives 1.

**Cause.** restore/restaged.rs `leave_restaged_directories` knows the job's directories by MadeDirectory and PlacedDirectory, which an old log lacks. Only read.

**Fix.** After an older release, `resume` takes such a directory for the job's, and the same command is refused.

**Cost.** That refusal. `resume` may halt too, at a file in it that may be a new input, until that is moved away.

**Test.** `tests/bugs/cases/upgrade-takes-the-jobs-directory-for-a-new-input`.
