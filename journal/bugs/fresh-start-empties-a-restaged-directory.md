# `fresh-start-empties-a-restaged-directory`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION since 10ef0cda; cf150497 has it too. The script stages `in/`, and the tool renames that to `work/` and sums what is there. Its launcher is killed before the first checkpoint. The script stages the SAME bytes again. The fresh start sets aside BOTH versions of each file, so the program begins with an empty `in/`, and gives 0 with the answer for no input. So it is with a new sample. (If the rename came after a checkpoint, the same bytes are refused; 10ef0cda went on.)

**Cause.** rollback/src/restore/others.rs `leave_names_to_others` leaves `in/a` to the script and gives up the old file. Then directories.rs moves the script's `in` out of the way, with that file, to bring the old directory back. Only read, and from the warnings.

**Fix.** A directory that has files, and was born after the log's last record, stays whole at a fresh start. The old one's files are set aside (`leave_restaged_directories`).

**Test.** `tests/bugs/cases/fresh-start-empties-a-restaged-directory`.
