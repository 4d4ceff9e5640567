# `recovery-parts-a-here-document-from-its-shell`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `{ tessellate run -- tool >first; cat >rest; } <<<"$records"`. The tool takes 20 records, and the next command should get the rest. bash keeps a here-document of over 64 KiB in a deleted file. One worker is killed after a checkpoint. The job recovers and ends with status 0 and no warning, but `cat` gets the last 10 of the tool's records again.

**Cause.** An input without a name was restored as a copy, whose offset the shell does not share.

**Fix.** The program gets the launcher's own descriptor again, if that has the bytes that the checkpoint has.

**Cost.** Such an input is read twice more in a recovery.

**Test.** `tests/bugs/cases/recovery-parts-a-here-document-from-its-shell`.
