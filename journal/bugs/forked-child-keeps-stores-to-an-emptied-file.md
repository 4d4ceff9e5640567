# `forked-child-keeps-stores-to-an-emptied-file`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** A file is cut short and grown again while a forked child sleeps. The child kept its stores to a private mapping of the part that was cut off.

**Cause.** The cut discarded those pages in the job's memory, but the child's runner still had them, and wrote them back.

**Fix.** A cut is first announced to the children's node. Each child drops such pages before it next runs, faults or has its memory read.

**Cost.** One round trip for a cut that reaches a child's mapping.

**Test.** `tests/bugs/cases/forked-child-keeps-stores-to-an-emptied-file`.
