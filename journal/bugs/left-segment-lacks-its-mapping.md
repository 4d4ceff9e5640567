# `left-segment-lacks-its-mapping`

**Found by** a model that tested memory and calls and wrote none of it.

**Showed.** [`childs-keyed-segment-halts-the-end`](childs-keyed-segment-halts-the-end.md), for a segment that the program has unmapped or made `PROT_NONE`.

**Cause.** The end read it through the program's own mapping.

**Fix.** That of the bug above.

**Test.** `tests/bugs/cases/left-segment-lacks-its-mapping`, which also checks what a later program finds.
