# `standby-saves-the-output-that-the-shell-emptied`

**Found by** a model that wrote none of the code, testing unattended running and adoption.

**Showed.** `./job.sh >out` prepares for a few seconds, as with `module load`, and then does `exec tessellate run`. Its machine loses power, and a node takes over. The user comes back and types `./job.sh >out` again. The shell empties the file at once. The node's launcher writes on at its old offset, and commits a checkpoint before the new launcher asks for the job. That checkpoint is restored. The job ends with 0, and all that it had printed before the second command is NUL bytes. The case takes a checkpoint every 2 s. At the default, one must fall in the script's first seconds. With default options, a second command with a mistyped option did the same (1 of 1): the node finished with 0, and the first half was NUL.

**Cause.** crates/launcher/src/deputy.rs:7 counts on the restore to bring the emptied output back. Only crates/launcher/src/earlier.rs:50 stops the deputy. Neither a write nor a checkpoint notices that the file has been cut by somebody else. Read, and confirmed by the outcome.

**Fix.** A deputy keeps the first 4 KiB of its output as the job left them, and reads them again before each commit and the exit. If they differ it halts, and the checkpoint brings the file back.

**Cost.** If the second command is then refused, the job lies halted until it is given rightly.

**Test.** `tests/bugs/cases/standby-saves-the-output-that-the-shell-emptied`.
