# `unshown-script-may-look-but-not-touch`

**Found by** the model that fixed script-that-asks-a-question-makes-its-marker, while it looked for the same mistake elsewhere.

**Showed.** A script ignores its run's status, and makes a marker whose name comes from `$(basename ...)`, or after `echo $? >>log`, or in the next turn of a loop that differs only in a variable.

**Cause.** Any doubt in a rehearsal let the whole script go on.

**Fix.** [What is not shown is held](../operating/rehearsing-a-script.md#what-is-not-shown-is-held).

**Cost.** As for [that bug](script-that-asks-a-question-makes-its-marker.md).

**Since 0.4.0** [an unfinished run never returns to its script](../operating/ending-a-script.md), unless `--script-checks-status` is given. The scripts of this case that act on the status give it.

**Test.** `tests/bugs/cases/unshown-script-may-look-but-not-touch`, which also has ten scripts that must go on, in four shells.
