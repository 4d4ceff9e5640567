# `refused-second-command-leaves-a-hole-in-the-output`

**Found by** a check of a record against the promises.

**Showed.** `tessellate run ... >out` is running, and has a confirmed checkpoint. Its user, who takes it for stopped, gives the same command again. The shell empties `out`, and that command is refused: "another job is running there; wait for it". The job then ends with status 0 and no warning, and all that it had printed before is NUL bytes. Its checkpoint had those bytes, and is discarded. A stop saves the hole too. Natively the second run fills the file again.

**Cause.** crates/origin/src/files/abroad.rs:116 `Heads::watch` looks after the outputs only in a launcher that stands in for another. So no other notices that its output has been emptied. Only read. `standby-saves-the-output-that-the-shell-emptied` was the same bug in a standby.

**Fix.** Every launcher with a job directory now remembers 4 KiB of each output that it was given by `>`, from where its epoch began to write. If those bytes have become zeroes, or gone, the job halts before its next commit or its exit. The same command, or `resume`, brings the file back from the checkpoint.
Unlike a standby it lets others *change* them, since a command may rewrite a header. It ignores a file that the job has not written, which may be a script's lock.

**Tried.** To have the refused command tell the running job comes too late: a script may empty the file minutes before its run starts.

**Cost.** A halt where `logrotate` empties a `>` file, which natively leaves a hole: use `>>` or `--stdout-is-log`. Each write within those 4 KiB opens the file twice more.

**Test.** `tests/bugs/cases/refused-second-command-leaves-a-hole-in-the-output`.
