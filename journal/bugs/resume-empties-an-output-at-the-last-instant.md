# `resume-empties-an-output-at-the-last-instant`

**Showed.** resume-empties-a-finished-jobs-output, with a launcher that is killed in its very last call.

**Cause.** the launcher's last act is to drop the copy of the output (crates/rollback/src/output/copies.rs). It makes none on a disk without room.

**Tried.** the copy, which closes all the rest. No process can drop a file and exit in one step. Also keeping small copies for good: with that this case held, but last night's output could pass for tonight's (`resume-puts-back-an-earlier-jobs-output`).

**No fix is known.** `resume DIR > FILE` has the shell empty a finished job's output. `resume` puts it back if the launcher was lost after the exit and had room for a copy, within `ulimit -f`. Otherwise it gives 125. The shell empties the file before `resume` starts. Use `>>` with `resume`.

**Natively** the shell does the same to any command: [`natively-a-redirection-empties-a-finished-output`](natively-a-redirection-empties-a-finished-output.md).

**Test.** `tests/bugs/cases/resume-empties-an-output-at-the-last-instant`.
