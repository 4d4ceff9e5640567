# `script-is-judged-by-what-it-would-do`

**Found by** the model that wrote the guard's rehearsal.

**Showed.** A script looks at some status, and its run is refused. It then reads that run's files or makes a marker, or a reader sees the end. The second list has scripts that act on the refusal, and must be let do so, once.

**Cause.** The guard judged by words in the text, and a refused run cannot name its files. Readers were ended only after a stop, since SIGTERM would have turned 125 into 143.

**Fix.** The guard [rehearses the script](../operating/rehearsing-a-script.md), and ends it before a step that it would also take after a success. After a halt or a refusal, readers are made to exit with the run's status.

**Cost.** A script that would end with 0 regardless is ended sooner, so a loop does not go on to its next sample.

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/script-is-judged-by-what-it-would-do`.
