# GS showed an address of the runtime's

**Showed.** A thread that had used a split page read a GS base that it had never set.

**Cause.** Translated code finds its slots through GS. It ran `RDGSBASE` as it was, and jumped back to the program's code without clearing GS.

**Fix.** That instruction runs natively, and the jump back clears GS by loading selectors.

**Test.** `tests/bugs/cases/gs-base-shows-runtimes-address`.

**Cost.** Two loads of a segment register for each such jump.
