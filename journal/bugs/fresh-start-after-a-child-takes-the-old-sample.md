# `fresh-start-after-a-child-takes-the-old-sample`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. The tool renames a draft over its input, and runs any command, here `true`. Its launcher is killed before the first checkpoint. The script copies a NEW sample to that name, and the same command starts afresh. The new sample is set aside, the OLD one comes back, and its answer is given with 0. cf150497 gave the new sample's answer. So does this release if no child has run, or if the script removes the name first.

**Cause.** rollback/src/restore/others.rs `may_be_childs`: `touched && child_ran && has_met`, though the traced child never came near that file. Read; the control fits.

**Fix.** The first fix of [`fresh-start-keeps-what-a-child-wrote-at-an-inputs-name`](fresh-start-keeps-what-a-child-wrote-at-an-inputs-name.md) guessed. Now the log says how the children left the file, or the command is refused.

**Test.** `tests/bugs/cases/fresh-start-after-a-child-takes-the-old-sample`.
