# `parts-that-the-script-makes-again-are-counted-twice`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** The script splits its reads into parts, and runs a tool that removes each part as it has used it, and at the end takes whatever is left. After a stop the script splits again. The job goes on with the parts that it had removed back in place, counts them twice, and gives 0 with no warning. `split; tessellate run -- xz x??` and `pigz` likewise end with both x00 and x00.xz. So it is if the tool renames a part to `.done`.

**Cause.** A removed input that has its first bytes passes identity/src/check.rs, and the restore does not remove it again. Not confirmed.

**Fix.** The same command removes each input that the job had read and then removed or moved, if it is there again with the very bytes that it read (`restore/restaged.rs`). A new run would remove it too. Other bytes are refused, as before.

**Test.** `tests/bugs/cases/parts-that-the-script-makes-again-are-counted-twice`.
