# The fixes for copied mappings had lost their tests

**Showed.** In review. Most cases of the group `mapped` map a few bytes, and such mappings had become direct.

**Fix.** One case runs eleven of them again, with each mapping made 1 MiB long. The runtime needed no change.

**Test.** `tests/bugs/cases/copied-mappings-lose-stores`.
