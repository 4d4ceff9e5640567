# `reader-behind-exec-keeps-half-an-output`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A batch script ends with `exec RUN > >(sort -o out)`, unless `out` is there. The run stops, and `sort` writes half a result. The next submission skips the run, and gives 0 with 30 of 60 lines.

**Cause.** guard/mod.rs, `start_guard`: a launcher that is itself the script has no guard.

**Fix.** Such a launcher starts a guard if one of its children may read an output that is no log. The guard holds the pipes, and ends their readers if the run is unfinished. Standard error's pipe is a log, and so is standard output with `--stdout-is-log`.

**Cost.** As without `exec`, such a reader loses what it had not passed on, so `resume` needs `--output-received`. [A reader of a whole script](reader-of-a-whole-script-keeps-half-an-output.md) is still spared.

**Test.** `tests/bugs/cases/reader-behind-exec-keeps-half-an-output`.
