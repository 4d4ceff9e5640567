# `natively-a-second-run-parts-a-deleted-file-from-its-reader`

This is no bug. It holds while Linux alone does what [`resume-parts-a-deleted-file-from-another-machines-reader`](resume-parts-a-deleted-file-from-another-machines-reader.md) shows.

**Test.** `tests/bugs/cases/natively-a-second-run-parts-a-deleted-file-from-its-reader`.
