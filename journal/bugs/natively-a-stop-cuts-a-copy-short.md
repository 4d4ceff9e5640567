# `natively-a-stop-cuts-a-copy-short`

**Shows** that the limit [`adopt-cuts-a-copy-of-zeroes-short`](adopt-cuts-a-copy-of-zeroes-short.md) is Linux's too, with no Tessellate. It fails if Linux does better.

**Seen.** After `SIGSTOP` and `SIGCONT`, the same program copied 10,289,152 of 16,777,216 bytes.

**Test.** `tests/bugs/cases/natively-a-stop-cuts-a-copy-short`.
