# `late-log-that-is-rewritten-refuses-the-command`

**Found by** a model that tried to break the fixes for new fronts, and wrote none of them.

**Showed.** A script's step begins a file. The job first appends to it after its checkpoint, and is killed. The step then writes another result, and the same command puts the old one back.

**Cause.** No checkpoint has the job's lines, so nothing tells a new beginning from an edit that still has them. It was taken for an edit.

**Fix.** The same command is refused, unless the file is empty or still begins as it did (`restore/begun.rs`).

**Cost.** That holds for a banner too, if the job first logged after its last checkpoint. `resume --keep-new-files` goes on.

**Test.** `tests/bugs/cases/late-log-that-is-rewritten-refuses-the-command`.
