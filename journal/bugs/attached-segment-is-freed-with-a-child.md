# `attached-segment-is-freed-with-a-child`

**Found by** a model that was fixing a neighbouring bug.

**Showed.** A program detaches a segment by `munmap`, attaches it again and marks it for removal. When any forked child ends, the memory is unmapped: SIGSEGV.

**Cause.** The span stayed in the list of abandoned ones, and a removed segment no longer kept it.

**Fix.** To attach a segment takes it off that list, and it is kept for as long as it exists. Only memory that is marked as kept for another's sake is ever unmapped that way.

**Cost.** None.

**Test.** `tests/bugs/cases/attached-segment-is-freed-with-a-child`.
