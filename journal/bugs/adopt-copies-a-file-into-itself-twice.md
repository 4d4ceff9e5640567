# Adoption made a copy within one file too long

**Showed.** A `copy_file_range` of any length appended a file of 16 MiB to itself. After `adopt` had stopped it, it had copied 25 MB.

**Cause.** Linux ends the copy where the file ended as the call began. The call for the rest found the file longer.

**Fix.** That end can no longer be known, so `mend_copy` leaves a copy within one file alone.

**Test.** `tests/bugs/cases/adopt-copies-a-file-into-itself-twice`.

**Cost.** Such a copy returns a short count, which is true (`adopt-cuts-a-message-short`).
