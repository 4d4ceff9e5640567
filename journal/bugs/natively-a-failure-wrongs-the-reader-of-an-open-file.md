# `natively-a-failure-wrongs-the-reader-of-an-open-file`

**Not a bug of ours.** It shows with Linux alone what [`recovery-on-a-server-parts-a-log-from-its-reader`](recovery-on-a-server-parts-a-log-from-its-reader.md) shows with Tessellate.

**Test.** `tests/bugs/cases/natively-a-failure-wrongs-the-reader-of-an-open-file`.
