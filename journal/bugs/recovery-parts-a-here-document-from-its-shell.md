# `recovery-parts-a-here-document-from-its-shell`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** `{ tessellate run -- tool >first; cat >rest; } <<<"$records"`. The tool takes 20 records, and the next command should get the rest. bash keeps a here-document of over 64 KiB in a deleted file. One worker is killed after a checkpoint. The job recovers and ends with status 0 and no warning, but `cat` gets the last 10 of the tool's records again.

**Cause.** an input without a name is saved by its content, and the program gets a description of its own afterwards (crates/origin/src/files/saved/rebuild.rs:216-219). So the shell's offset stays where it was at the failure. Only a named input is served by the launcher's descriptor again (:143). Read, and it fits the run.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/recovery-parts-a-here-document-from-its-shell`.
