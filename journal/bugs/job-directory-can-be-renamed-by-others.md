# `job-directory-can-be-renamed-by-others`

**Showed.** a job's directory is in one that others can write, and that is not sticky: one open to all, or a project's. Another user renames it, and a confirmed checkpoint is gone. The same goes for a `--store`. What they put in its place is not used (`planted-undo-directory-is-used`).

**Cause.** on Linux, a directory's writers may rename what is in it, as they may the job's output.

**Tried.** only a refusal could prevent it. That turned away every job on a container's volume of mode 777, whose user cannot change that, and would turn away every job in a project's directory. `run` now only warns, where anyone can do it.

**No fix is known.** Whoever can write a directory above a job's or a store, unless that is sticky, can move it away. The job uses nothing that they leave there. Linux gives them that right, over the output too. Keep jobs where only those you trust can write.

**Test.** `tests/bugs/cases/job-directory-can-be-renamed-by-others`.
