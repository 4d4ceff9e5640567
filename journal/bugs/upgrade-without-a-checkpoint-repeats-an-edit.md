# `upgrade-without-a-checkpoint-repeats-an-edit`

**Found by** a model that tested upgrades, and wrote none of the code.

**Showed.** A program updates a file by renaming a draft over it. The launcher of an earlier release is killed before the first checkpoint. This release gets the same command, or `resume`. The file is not put back, so the update is made twice, and the status is 0. The FIRST version is set aside, with a false warning (for format 1, with none). So it is for all three earlier releases. 0.2.0 alone gets it right, and so does this release alone.

**Cause.** `leave_names_to_others` (crates/rollback/src/restore/others.rs) leaves a name that `has_anothers_file` when the program `begins_anew`. `is_own_file` knows the job's new files only by `self.made`, which comes from records that formats 1 to 3 did not write. So the job's own draft passes for another's. Read, and the control fits. The same lack has a rollback of an upgraded job set aside every file that it had made, as "not as the job had left it".

**Fix.** A file at such a name goes back, and is set aside, if it is no newer than the old log's last record (`may_be_unlogged_work`).

**Cost.** A newer one may be the job's or a new input, so the fresh start is refused, unless it has the first bytes.

**Test.** `tests/bugs/cases/upgrade-without-a-checkpoint-repeats-an-edit`.
