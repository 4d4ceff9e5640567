# `natively-a-driver-that-catches-sigterm-makes-its-marker`

**No bug of ours.** The script of [driver-that-catches-sigterm-makes-its-marker](driver-that-catches-sigterm-makes-its-marker.md), with no Tessellate and a time limit's SIGTERM, gives status 0, the marker and 30 of 60 lines.

**Test.** `tests/bugs/cases/natively-a-driver-that-catches-sigterm-makes-its-marker`.
