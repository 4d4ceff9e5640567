# `earlier-steps-new-result-is-replaced-by-its-old`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** The script is `wc -l <sample >report; tessellate run -- tool report`, and the tool appends to that name. After a stop the sample is corrected, and the script runs again. Its first step writes the new count. The job puts the old count back, and gives 0. A warning says only that "others may have appended". With `tool >>report` the new front stays, or the command is refused.

**Cause.** rollback/src/restore/others.rs `refuse_reviving_lines` excuses `follows_script()`, and the front of a file that was opened by name is the checkpoint's. Only read.

**Fix.** A checkpoint knows how many bytes stood before the job's first line. If the same command finds the file begun anew, that is kept in the undo directory, and the job's lines are put behind it at each return to that checkpoint (`restore/begun.rs`). A file that has the job's first line, or ends in any of its lines, has only been edited, and goes back as before.

**Cost.** A new beginning of another length, or of over 64 MiB, refuses the command.

**Test.** `tests/bugs/cases/earlier-steps-new-result-is-replaced-by-its-old`.
