# `upgrade-takes-the-jobs-link-for-a-new-input`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION against 10ef0cda. Its job reads through the link `in`, and renames a new link over that. It is killed before any checkpoint. This release's `resume` keeps the job's link, so the second sample is read twice: status 0 with 4 for 3. 10ef0cda itself gives 3.

**Cause.** restore/others.rs:639 `may_be_unlogged_work` allows for an old log's or a child's work only if it is a regular file. Only read.

**Fix.** An old log is known by its label, since it may name no regular file. A link is the job's if it was made before that log's last record, and got its name just after that at the latest, as a regular file is.
If the two fall within one tick of the clock, the job must also have made a name that has gone. `resume` then puts the first link back, and goes on.

**What failed.** To take every such link for the job's [set a user's new one aside](upgrade-sets-a-new-link-aside.md). To halt at every one needed an `rm`, and for a time the case accepted that.

**Cost.** A link that the old job made after its last record still halts it.

**Test.** `tests/bugs/cases/upgrade-takes-the-jobs-link-for-a-new-input`.
