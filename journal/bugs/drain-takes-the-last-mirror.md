# A drain took the last mirror

**Showed.** Draining the only node with a mirror succeeded, with the words "One machine is left", though several were. The job then had one copy, and could never commit.

**Cause.** The verdict took "no place for a second copy" to mean one machine, which the operator knows of.

**Fix.** That drain is refused before it changes anything. If the other mirrors fail during a drain, it says to keep the node up.

**Test.** `tests/bugs/cases/drain-takes-the-last-mirror`.
