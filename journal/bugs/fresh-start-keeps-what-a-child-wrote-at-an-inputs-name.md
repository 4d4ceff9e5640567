# `fresh-start-keeps-what-a-child-wrote-at-an-inputs-name`

**Found by** a model that tested upgrades, and wrote none of the code.

**Showed.** A program moves its table to a backup, makes a new one, and has `sed` write that. The launcher is killed before the first checkpoint. The same command leaves the NEW table in place, sets the original aside as "not made by the job", and edits it again. The status is 0. 0.2.0 gets it right. So it goes if the job renames over its input a draft that a child has added to, if the child makes the new file itself, or runs `sed -i` on a file that the job had written.

**Cause.** `leave_names_to_others` (crates/rollback/src/restore/others.rs) leaves any name that `has_anothers_file` if the program `begins_anew`, even when `child_ran`. A file that a child made or wrote is not `is_own_file`. Read, and the control fits.

**Fix.** A name goes back if a child has changed it, or if a child has run and the job has put there a file that the log knows (`may_be_childs`). What has the name is set aside. Any other file there is still taken for a new input.

**Test.** `tests/bugs/cases/fresh-start-keeps-what-a-child-wrote-at-an-inputs-name`.
