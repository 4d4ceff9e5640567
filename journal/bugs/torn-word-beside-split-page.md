# A word beside a split page was read in pieces

**Showed.** A thread read values that were never stored, with `rep movsq` or a vector load that ran on into a split page.

**Cause.** We emulate those instructions, and read guest memory with `rep movsb`. That promises only single bytes, and beside an absent page Intel's
does tear words.

**Fix.** One routine makes all of the runtime's copies to and from guest memory and shadows, by aligned words of up to 8 bytes. Copies go a page at a
time, so one that meets a split page has done all before it on any CPU.

**Test.** `tests/bugs/cases/torn-word-beside-split-page`.
