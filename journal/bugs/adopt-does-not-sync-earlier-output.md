# What an adopted process had written was lost with the power

**Showed.** A file that was closed before the adoption was empty after a confirmed checkpoint and a loss of power.

**Cause.** The first checkpoint knows only the open files.

**Fix.** It syncs whole file systems, as [after a child](childs-output-lost-with-power.md).

**Test.** `tests/bugs/cases/adopt-does-not-sync-earlier-output`.

**Cost.** The process is paused for that sync too.
