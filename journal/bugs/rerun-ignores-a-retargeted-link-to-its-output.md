# `rerun-ignores-a-retargeted-link-to-its-output`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program writes today/out in two parts, where `today` is a link to a directory. It is stopped between them. The link is pointed at a new directory, as a script does that links to each submission's scratch space. The same command ends with status 0 and no warning. today/out has only the second part, and the first is in the old directory.

**Cause.** links are noted only on the way to a file that is opened to be read (crates/origin/src/files/open.rs:64). Outputs are known by their names without links. Read, and it fits the run.

**Fix.** Links are noted on the way to every name that the job or a child makes, writes or changes.

**Cost.** `resume` too is refused until a link on the way to the job's own output is put back.

**Test.** `tests/bugs/cases/rerun-ignores-a-retargeted-link-to-its-output`.
