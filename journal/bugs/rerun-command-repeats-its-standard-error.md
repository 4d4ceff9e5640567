# `rerun-command-repeats-its-standard-error`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** With `2>err` and `--rerun-children`, a command that the program starts writes a count there. A worker is killed, and the file has the count twice.

**Cause.** crates/streams/src/errors.rs notes only the writes that pass through the launcher.

**Tried.** Taking back all that the file has gained while a command ran. That blanked another process's line too, which is lost data.

**Fix.** The same, but the lines are first set aside, and a warning says where: see [the rule](../failures/standard-error.md).

**Cost.** Another process's lines may have to be fetched from that copy.

**Test.** `tests/bugs/cases/rerun-command-repeats-its-standard-error`.
