# `marker-in-a-variable-before-a-kept-status`

**Found by** the model that fixed marker-before-a-kept-status-skips-the-run.

**Showed.** A script keeps its run's status, makes a marker, and only then fails. The marker's name is in a variable. The next submission skips the run, and publishes half of its output with 0.

**Cause.** The guard lets a script go on that would fail by itself, and its text does not show the name.

**While it was open.** Reading the name from the text was built, and covers those that are spelt out. To take a variable for any name would end `[ -e $s.done ] || RUN` at its next log.
And no rule can cover every script: the test may be in the script that submits this one, and `kept=$?; date >>log; exit $kept` is promised not to be cancelled. Natively the same script makes its marker whenever the program fails.

**Fix.** Now [an unfinished run never returns to its script](../operating/ending-a-script.md), so the script takes no next step.

**Test.** `tests/bugs/cases/marker-in-a-variable-before-a-kept-status`.
