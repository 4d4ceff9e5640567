# `rerun-command-repeats-its-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** With `2>err` and `--rerun-children`, a command that the program starts writes a count there. A worker is killed, and the file has the count twice.

**Cause.** crates/streams/src/errors.rs notes only the writes that pass through the launcher.

**Open.** Taking back all that the file has gained while a command ran was built. This case then held, but a line that another process had appended meanwhile was blanked too, which is lost data. The file does not show who wrote a line. To know, each command would have to stop at every write, or get a pipe in place of the file.

**Test.** `tests/bugs/cases/rerun-command-repeats-its-standard-error`.
