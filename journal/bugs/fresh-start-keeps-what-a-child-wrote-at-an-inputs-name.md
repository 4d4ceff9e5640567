# `fresh-start-keeps-what-a-child-wrote-at-an-inputs-name`

**Found by** a model that tested upgrades, and wrote none of the code.

**Showed.** A program moves its table to a backup, makes a new one, and has `sed` write that. The launcher is killed before the first checkpoint. The same command leaves the NEW table in place, sets the original aside as "not made by the job", and edits it again. The status is 0. 0.2.0 gets it right. So it goes if the job renames over its input a draft that a child has added to, if the child makes the new file itself, or runs `sed -i` on a file that the job had written.

**Cause.** `leave_names_to_others` (crates/rollback/src/restore/others.rs) leaves any name that `has_anothers_file` if the program `begins_anew`, even when `child_ran`. A file that a child made or wrote is not `is_own_file`. Read, and the control fits.

**Fix.** Until the first checkpoint, the log says after each last child which lengths and times are at the names of older files that the job has changed. Those go back, and anything else is a new input.

**Cost.** Two synced records for each command in that time. If a child was alive at the kill, or there are over 256 such names, a fresh start is refused unless the name has its first bytes.

**Test.** `tests/bugs/cases/fresh-start-keeps-what-a-child-wrote-at-an-inputs-name`.
