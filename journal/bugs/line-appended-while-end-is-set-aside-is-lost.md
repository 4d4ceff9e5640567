# Lines that others appended while a file's end was set aside were lost

**Showed.** They were in neither the file nor the copy.

**Cause.** The copy and its directory were synced between the copying and the cut.

**Fix.** What has come meanwhile is copied just before the cut. The moment between those two calls remains: see `line-appended-just-before-the-cut-is-lost`.

**Test.** `tests/bugs/cases/line-appended-while-end-is-set-aside-is-lost`.
