# `refused-command-destroys-a-finished-output`

**Found by** a model that wrote none of the code, testing files, pipelines and schedulers.

**Showed.** a job is stopped because its input was wrong. The input is corrected, and another job writes the whole output, with status 0. Later the first command is given again. It is rightly refused, with 125, since its input has changed. But it has first put its own stale half over the finished output. The head of that output is in no file any more. Only the end beyond the old length is set aside. Natively the command would write a whole output again. Here the user is left with half of one, made from the old input.

**Cause.** `Plan::carry_out` restores all files (crates/rollback/src/restore/mod.rs:142-143) before it checks the inputs (:162). Confirmed by the order of the messages.

**Fix.** A restore first works out which names it may change, and checks every other input, each descriptor, the locks and others' changes. Only then does it change a file.

**Cost.** Inputs are looked at twice, and read once.

**Test.** `tests/bugs/cases/refused-command-destroys-a-finished-output`.
