# `linked-or-edited-parts-are-counted-twice`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** As `parts-that-the-script-makes-again-are-counted-twice`, but the script stages its parts by `ln -sf`, as engines do. The job has removed two links. After a stop they are staged again. It counts them twice, and gives 0 with no warning. So it is for plain files that the job empties before it removes them (HOW=emptied). cf150497 has both too.

**Cause.** rollback/src/restore/restaged.rs `is_as_staged` knows only files and directories, and identity/src/check.rs accepts the name all the same. Not confirmed.

**Fix.** Any input or link that the job removes is noted as lacking, even if it had changed it first. A file with its first bytes is then removed again.

**Cost.** A link that is there again refuses the command. `resume` goes on.

**Test.** `tests/bugs/cases/linked-or-edited-parts-are-counted-twice`.
