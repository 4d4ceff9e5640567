# A rerun ignored the new version of an input that the job had used up

**Showed.** The job had moved or deleted its input. The user put another file at that name, and the same command gave the old answer.

**Cause.** An input was forgotten once the job itself had taken its name away.

**Fix.** Its version is kept until the job makes that name again. A file that the command names is noted before the program moves it.

**Test.** `tests/bugs/cases/rerun-ignores-new-version-of-a-used-up-input`.

**Cost.** The same command is refused if another file is there. `tessellate resume` and a requeue go on.
