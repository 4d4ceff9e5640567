# Reading ahead missed stores that a new file announced

**Showed.** Another process filled in a record through a shared mapping, and made a file to say so. The program then read the old bytes.

**Cause.** A look at a name recalled only the loans whose files' times had changed, and such a store need not alter them.

**Fix.** It recalls every loan for reading, [as a message does](read-ahead-misses-stores-to-a-mapping.md).

**Test.** `tests/bugs/cases/read-ahead-misses-stores-told-by-a-name`.

**Cost.** A program that opens or looks at names between its reads of a file gains less from reading ahead.
