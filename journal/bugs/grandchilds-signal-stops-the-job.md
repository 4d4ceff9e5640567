# grandchilds-signal-stops-the-job

**Showed.** A command's own child sent the program `SIGUSR1` and ended. Now and then the job stopped, as for a scheduler's warning. Five rarer signals from a command killed the launcher or were lost.

**Cause.** The sender was known by its mark, which goes with it. The five were not listened for.

**Fix.** The tracer reports each `kill` before it is made. Every job that a signal can stop has a directory, and so a tracer, unless that has had to let go. The five now go to the program.

**Test.** `tests/bugs/cases/grandchilds-signal-stops-the-job`.
