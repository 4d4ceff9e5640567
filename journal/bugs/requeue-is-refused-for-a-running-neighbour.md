# `requeue-is-refused-for-a-running-neighbour`

**Found by** a test of the fix that holds a requeue to listed names.

**Showed.** Tasks of an array run a Python script in one directory, read sample-N.txt and print to result-N.txt. Task 1 is stopped and requeued while task 2, which began a little later, is still printing. Task 1 is refused with "result-2.txt has been added", and its script is ended, though that name came before the stop, and the program never used it.

**Cause.** `may_be_scripts_doing` (crates/identity/src/check.rs:71) goes by the time of last change, which every write moves, and not by when the name came. `may_be_neighbours` does not excuse it, since it ends like an input. Python lists its script's directory to import anything. Read, and the control confirms it.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/requeue-is-refused-for-a-running-neighbour`.
