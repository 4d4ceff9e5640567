# `rerun-puts-back-an-earlier-steps-old-output`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** under `--binary`, `for s in a b; do tool $s; done >all` is stopped during b. The user corrects input a, and gives the command again. The run for a writes its new result. The run for b goes on, and puts a's old result back over that. The status is 0, and the file has the answer for the input that was wrong. A warning says that blocks were set aside. Any earlier step's output, such as a header with the date, is replaced in the same way.

**Cause.** a checkpoint holds the whole of a `>` file, also what stood in front of the job's first byte. crates/rollback/src/restore/given.rs:98-103 restores it all, even if the script has just written that part anew. Confirmed by the warning.

**Fix.** If the script has written as many bytes in front of the job's output as it had at first, they stay. If it has written others, the command is refused, and names `resume`.

**Cost.** A script whose header varies in length cannot go on by the same command.

**Test.** `tests/bugs/cases/rerun-puts-back-an-earlier-steps-old-output`.
