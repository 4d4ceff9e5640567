# `requeue-is-refused-for-a-running-neighbour`

**Found by** a test of the fix that holds a requeue to listed names.

**Showed.** Tasks of an array run a Python script in one directory, read sample-N.txt and print to result-N.txt. Task 1 is stopped and requeued while task 2, which began a little later, is still printing. Task 1 is refused with "result-2.txt has been added", and its script is ended, though that name came before the stop, and the program never used it.

**Cause.** [A fix](requeue-ignores-listings.md) went by the name's time of change, which every write moves. And it took any name that ends like an input for one.

**Fix.** The directory must have changed too, and an older file that has only been written since does not count. Beside the job's output, a name counts only if it is more like one of the job's inputs there than like any of its outputs: by its ending, and then by all but its numbers.

**Cost.** A new sample there is missed if its name is no more like the others' than like the output's.

**Test.** `tests/bugs/cases/requeue-is-refused-for-a-running-neighbour`.
