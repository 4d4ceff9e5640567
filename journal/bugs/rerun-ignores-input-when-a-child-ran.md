# Inputs went unchecked when a child had run

**Showed.** A file that was read through `popen("gzip -dc ...")` was replaced after the stop, and the same command gave the old answer. With `--rerun-children`, no closed input was checked at all.

**Cause.** Only what the origin opened was noted, and the check skipped every closed input once a child had run since the checkpoint.

**Fix.** When a child starts, each file that its command or the job's names is noted as an input. After a child has run, a new launcher excuses only those files that a child may have made or been told to write. Since then, [children are followed](rerun-ignores-input-that-no-command-names.md).

**Test.** `tests/bugs/cases/rerun-ignores-input-when-a-child-ran`.

**Cost.** Starting a child looks up each word of its command. If a child changes a file that was there before and that the job's command names, the same command is refused, and `tessellate resume` goes on.
