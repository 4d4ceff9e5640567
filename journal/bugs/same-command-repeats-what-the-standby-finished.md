# `same-command-repeats-what-the-standby-finished`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** A job over ssh adds two lines to a ledger. Its launching machine loses power, so its command never returns. A node takes over and finishes, unknown to the user. The machine comes back, and the command is given again, as by a boot script or a workflow engine. It runs the whole program a second time, with no word of the first, and exits with 0. The ledger has each line twice. Had the command come a little sooner, or had the job had --no-standby, it would have each once. docs/launching.md does say that a finished job starts afresh. But nobody was ever given this job's status.

**Cause.** crates/launcher/src/earlier.rs:83 clears any finished job. The record does not say that a deputy ended it, so that no caller has heard of that. Read, and confirmed by the control.

**Fix.** A deputy notes what the job's output was made from, and keeps its copy of a `>` file. The first same command after that checks the inputs and outputs, and gives the status.

**Cost.** If an input or a variable has changed, that command is refused until `resume` or `remove` has been given.

**Test.** `tests/bugs/cases/same-command-repeats-what-the-standby-finished`.
