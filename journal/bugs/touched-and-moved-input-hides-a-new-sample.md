# `touched-and-moved-input-hides-a-new-sample`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The tool touches its input (or changes its mode, or appends to it), moves it to its work place, and has yet to read it at a stop. The script stages a NEW sample. The same command gives the OLD sample's answer with 0, and no warning. Without the touch it is refused: "in has been added". cf150497 and 10ef0cda have it too. Likewise a part that the job has touched, changed the mode of or replaced, and then removed, is neither removed again nor refused, and is counted twice.

**Cause.** A name that the job has changed before it frees it passes for the job's own, so it is not held to be lacking: identity/src/check.rs, and `is_freed` in rollback/src/restore/restaged.rs. Not confirmed. It may be the cause of `linked-or-edited-parts-are-counted-twice` too.

**Fix.** Any name that the job frees is noted as lacking, unless it or a child had made or emptied that file.

**Cost.** If the job had written the file, the same command is refused even for the same bytes. `resume` goes on.

**Test.** `tests/bugs/cases/touched-and-moved-input-hides-a-new-sample`.
