# `upgrade-takes-the-jobs-link-for-a-new-input`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION against 10ef0cda. Its job reads through the link `in`, and renames a new link over that. It is killed before any checkpoint. This release's `resume` keeps the job's link, so the second sample is read twice: status 0 with 4 for 3. 10ef0cda itself gives 3.

**Cause.** restore/others.rs:639 `may_be_unlogged_work` allows for an old log's or a child's work only if it is a regular file. Only read.

**Fix.** After an older release, `resume` puts the first link back and sets the other aside. The same command is refused. An old log is now known by its label, since it may name no regular file.

**Cost.** That refusal.

**Test.** `tests/bugs/cases/upgrade-takes-the-jobs-link-for-a-new-input`.
