# `natively-a-redirection-loses-anothers-line`

This is no bug. It holds while Linux alone does what [`rollback-on-a-server-cuts-a-redirection-that-the-script-holds`](rollback-on-a-server-cuts-a-redirection-that-the-script-holds.md) shows.

**Test.** `tests/bugs/cases/natively-a-redirection-loses-anothers-line`.
