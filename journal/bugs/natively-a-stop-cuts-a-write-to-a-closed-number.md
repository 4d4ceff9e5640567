# `natively-a-stop-cuts-a-write-to-a-closed-number`

**Shows** that the limit [`failed-adoption-cuts-write-to-closed-number`](failed-adoption-cuts-write-to-closed-number.md) is Linux's too, with no Tessellate. It fails if Linux does better.

**Seen.** After `SIGSTOP` and `SIGCONT`, the same program wrote 65,536 of 1,048,576 bytes.

**Test.** `tests/bugs/cases/natively-a-stop-cuts-a-write-to-a-closed-number`.
