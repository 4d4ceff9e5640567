# `rerun-destroys-new-input-that-it-rewrites`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a program reads a file and writes its result over it, as `sort -o FILE FILE` does. It is stopped part way. New data is moved to that name, and the command is given again. It should be refused, or work on the new data. It overwrites the new data with the old, and ends with status 0 and the old answer. The new data is in no file any more, but for any end beyond the old length. If the program updates the file in place without emptying it, the blocks are set aside, but the status is still 0 with the old answer.

**Cause.** An input was forgotten at the first cut after the job had written it. From then on its name was only an output's, and was restored.

**Fix.** An input that the job rewrites is kept among those that it has used up, as it was first read. Before any file goes back, a repeated command must find there that input again, what the job left, or nothing. Otherwise it is refused.

**Cost.** The same command and a requeue are refused if others have changed a file that the job both read and wrote.

**Test.** `tests/bugs/cases/rerun-destroys-new-input-that-it-rewrites`.
