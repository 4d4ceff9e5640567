# `command-cannot-signal-the-program-after-a-resume`

**Found by** a model that wrote none of the code, testing checkpoints, resuming and upgrades.

**Showed.** A program gives its own pid to a command, which tests it with `kill -0` and reports back with `kill -USR1`. That works at first. After a stop and a `resume` both give "No such process". The command takes the program for dead, the signal never comes, and the status is 0 with no warning. /proc/PID is gone for the command too. If a stranger has that pid by then, the stranger should get the signal; that was not tried.

**Cause.** The program keeps the first launcher's pid, and nothing real has it after a resume. crates/origin/src/process/placeholder/keeping.rs:85 takes a traced command's signal for an old pid only if that is not the program's. Read, and the outcome fits.

**Fix.** A traced command's `kill` of the program's first pid goes to the program, as one of a forked child's did. `/proc/PID` is still gone for the command.

**Test.** `tests/bugs/cases/command-cannot-signal-the-program-after-a-resume`.
