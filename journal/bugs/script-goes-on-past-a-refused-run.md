# `script-goes-on-past-a-refused-run`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary`, a script with `set -e` has `tool in | gzip >out.gz; rm in`. It is stopped, and given again with one more variable. The run is refused for that, with 125. But the script is not stopped. It takes the empty output for the result, and deletes the input. The command then gives 125 and advises `resume`, which halts since the input has gone. Natively the tool would not have failed. A run that is refused for a changed input does stop the script.

**Cause.** the wrapper knows an unfinished run only by `launcher_pid` in a job's status (crates/tessellate/src/wrapper.rs:87). A launcher that is refused before it claims the job (crates/launcher/src/earlier.rs:80) never writes its pid there, so crates/wrap/src/lib.rs:89 takes its 125 for the program's own. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/script-goes-on-past-a-refused-run`.
