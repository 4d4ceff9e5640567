# `new-launcher-repeats-lines-on-the-same-pipe`

**Found by** the author of the rule, who left it in the manual with no case.

**Showed.** A launcher is killed, and `resume` is given the same pipe. Its reader gets the undone lines twice.

**Cause.** What a pipe had been given since the checkpoint was known only to the launcher that gave it.

**Fix.** That is noted in the undo directory too, under the machine's boot and the pipe's number, and a launcher that has the same pipe leaves those lines out. Only a pipe without a name counts: a named one drops its bytes with its last user, so there the lines still come twice.

**Cost.** One more write for each on standard error, and room for the lines since the last commit. The line that was being written at the kill can come twice.

**Test.** `tests/bugs/cases/new-launcher-repeats-lines-on-the-same-pipe`.
