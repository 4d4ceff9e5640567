# adopt-cuts-write-short

**Showed.** A program that was adopted half way through a large write to a pipe got a short count, and lost the rest with status 0.

**Cause.** The stop ends such a call with a count, and not with a restart code, so it was taken as finished.

**Fix.** `adopt/src/transfers.rs` recognises a short `write`, `writev`, `send`, `sendmsg` or `MSG_WAITALL` on a blocking stream. The job goes on with the call from that count. For a failed adoption, see `bug-failed-adoption-cuts-write-short.md`.

**Test.** `tests/bugs/cases/adopt-cuts-write-short`.
