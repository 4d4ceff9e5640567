# `closed-output-never-ends-for-its-reader`

**Found by** a model that wrote none of the code, testing every promise against a record.

**Showed.** In `program | sort`, the program closes its output and waits for the sorted result. Checkpoints release its bytes, but `sort` never sees their end. Both wait for ever, with no warning.

**Cause.** The launcher kept the real pipe open until it exited.

**Fix.** Once a committed checkpoint has no descriptor of a held pipe, and all of it is released, the launcher closes its own, and has its overseer do so.

**Cost.** The end comes with the next checkpoint. After `2>&1 |`, a program that closes both also ends Tessellate's messages.

**Test.** `tests/bugs/cases/closed-output-never-ends-for-its-reader`.
