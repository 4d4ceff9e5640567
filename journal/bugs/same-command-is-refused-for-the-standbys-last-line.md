# `same-command-is-refused-for-the-standbys-last-line`

**Found by** a check of a record against the promises.

**Showed.** `tessellate run ... >out` prints as it goes, with default options. Its machine is lost, and a node takes over. The user gives the same command. The node gives the job up, and the command is then refused: "what stands in out in front of the job's output is not what stood there at first". So nobody runs the job, and `out` has only NUL bytes and one line. Nobody has added a banner. `resume` goes on.

**Cause.** The shell empties the file, and the node's launcher writes one more piece at its old offset. crates/origin/src/files/abroad.rs:149 `Heads::around` lets a write beyond the head pass with no look. crates/rollback/src/restore/begun.rs:87 `refuse_other_fronts` takes the hole and that piece for a script's new front. Read, and confirmed by the file's bytes and by the control.

**Fix.** Zeroes from the end of the front to the checkpoint's length show that an earlier launcher wrote on in the emptied file. Only what stands before them is then compared (`restore/begun.rs`).
A look before each write would have left a race.

**Cost.** A script whose new front is the old one, followed by that many zeroes, passes for unchanged.

**Test.** `tests/bugs/cases/same-command-is-refused-for-the-standbys-last-line`.
