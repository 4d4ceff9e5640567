# A restore deleted the new version of a linked input

**Showed.** The program had staged its input by a hard link, and the user then replaced it. The same command deleted the new file, and gave the old answer.

**Cause.** Both names were the job's, so the restore made them one file again before any input was checked.

**Fix.** If two names of a file that the job has not touched since its cut now have different contents, the job halts before any file is replaced.

**Test.** `tests/bugs/cases/restore-deletes-the-new-version-of-a-linked-input`.
