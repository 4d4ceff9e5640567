# `edited-lines-pass-for-a-new-front`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** REGRESSION. A job appends rows to a table. During a stop, somebody changes each row in place, here to give it DOS line ends. The same command gives 0, and the rows from before the stop are there twice. 10ef0cda has them once, and a later build refuses the command.

**Cause.** rollback/src/restore/begun.rs, `has_lines_of` (6815a628), knows an edit only if the job's first line or the file's last is unchanged. Read, and the control fits.

**Fix.** A new front must have the old one's length, or the command is refused.

**Cost.** [`longer-banner-in-a-log-refuses-the-command`](longer-banner-in-a-log-refuses-the-command.md) is open again.

**Test.** `tests/bugs/cases/edited-lines-pass-for-a-new-front`.
