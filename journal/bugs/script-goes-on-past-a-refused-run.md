# `script-goes-on-past-a-refused-run`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary`, a script with `set -e` has `tool in | gzip >out.gz; rm in`. It is stopped, and given again with one more variable. The run is refused for that, with 125. But the script is not stopped. It takes the empty output for the result, and deletes the input. The command then gives 125 and advises `resume`, which halts since the input has gone. Natively the tool would not have failed. A run that is refused for a changed input does stop the script.

**Cause.** The wrapper knew an unfinished run only by `launcher_pid` in a job's status. A launcher that is refused before it claims the job never writes that, so its 125 passed for the program's own.

**Fix.** A run now tells the wrapper when it has the program's own status (`crates/overseer`). Any other end stops the script. See [the design](../operating/overseeing-a-script.md).

**Cost.** A script under `--binary` cannot go on past a run that was refused, has halted or was killed.

**Test.** `tests/bugs/cases/script-goes-on-past-a-refused-run`.
