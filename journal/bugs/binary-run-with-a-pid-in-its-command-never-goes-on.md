# `binary-run-with-a-pid-in-its-command-never-goes-on`

**Found by** a model that wrote none of the code, testing real programs and public reports.

**Showed.** Debian's `hisat2` unzips reads into /tmp/PID.inpipe1, and gives that name to `hisat2-align-s`. It is run with `--binary hisat2-align-s`, stopped, and given again. The pid differs, so the run starts afresh. A run that is longer than the time limit never ends. One that does end has the whole output, but status 125, since the old run "lies stopped". That line advises `tessellate resume`, which waits in silence for a writer of the old pipe (killed after 45 s). The case has a small script of the same shape. `bbmap.sh` under `--binary java` starts afresh and ends with 125 too, since it works out -Xmx from the memory that is free.

**Cause.** `Places::next` (crates/tessellate/src/places.rs:22-38) knows a run by its raw command line. The control confirms it. It is the same function as in `binary-run-never-goes-on-in-a-new-tmpdir`, but no variable tells which part differs.

**Fix.** In the name of a named pipe, the id of one of the script's own processes is no part of a run's place. The run finds its job by that place, and the program reaches the new pipe by the old name. Other words that are new each time, such as a name from `mktemp` or a computed `-Xmx`, still make another run: nothing shows that they mean the same.

**Test.** `tests/bugs/cases/binary-run-with-a-pid-in-its-command-never-goes-on`.
