# A write that made a file longer undid later stores

**Showed.** A thread saw from the size that a page was there and stored to it. The write then put its own bytes there again.

**Cause.** The mapping is patched after the file has changed, and pages beyond its end cannot be filled beforehand.

**Fix.** After such a change, the next `stat` or seek that finds the file's size waits for its turn, as a read does.

**Test.** `tests/bugs/cases/growing-write-undoes-later-stores`.

**Cost.** That call takes a few more messages.
