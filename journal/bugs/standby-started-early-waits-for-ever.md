# A standby that started early waited for ever

**Showed.** It came up before the launcher had said where the record was, and never took over.

**Cause.** It located the record once, and so watched a directory that would never have one.

**Fix.** It looks again for as long as it has found nothing.

**Test.** `tests/bugs/cases/standby-started-early-waits-for-ever`.
