# A recovery needed room for the output twice

**Showed.** Output that filled 63% of its disk could not be restored.

**Cause.** Every file was built afresh beside the old one.

**Fix.** A file goes back in place, unless an earlier launcher might still write to it. The blocks that differ are first fetched as a trial,
so a damaged checkpoint still destroys nothing.

**Test.** `tests/bugs/cases/recovery-needs-room-for-output-twice`.

**Cost.** Blocks that differ are fetched twice; the others are read from the file, and not fetched.
