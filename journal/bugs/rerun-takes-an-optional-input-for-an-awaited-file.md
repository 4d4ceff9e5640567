# `rerun-takes-an-optional-input-for-an-awaited-file`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** for each chromosome, a tool uses the file `mask` if that is there. It is stopped after the first, since the user forgot the mask. The user adds it, and gives the command again. It should be refused. It ends with status 0 and no warning, with one chromosome masked and the other not. No native run of that command gives this answer.

**Cause.** A name that was tested, or looked for twice, counted as awaited for ever. Any later look was taken for proof that the job had only been waiting.

**Fix.** A name is awaited only while the thread that looked for it has since read, written and changed nothing, and has not left it out of its polling (`crates/identity/src/waiting.rs`). That is still watched after the job goes on: if the thread moves on before it has found the file, the job halts at once.

**Cost.** A program that works between its looks for a file is refused once that file has appeared. `resume` goes on.

**Test.** `tests/bugs/cases/rerun-takes-an-optional-input-for-an-awaited-file`.
