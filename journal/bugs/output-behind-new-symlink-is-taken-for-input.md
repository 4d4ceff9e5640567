# An output behind a new link was taken for an input

**Showed.** The program renamed its output and left a link under the old name. From then on every checkpoint was refused, since that "input" had changed.

**Cause.** Every file that was opened was noted as an input, and the old name still led to a file, through the link.

**Fix.** A file that the job has written is not noted as an input, and looking at an input again follows no link.

**Test.** `tests/bugs/cases/output-behind-new-symlink-is-taken-for-input`.
