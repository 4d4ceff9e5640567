# `failed-adoption-cuts-write-to-closed-number`

**Showed.** an adoption is refused half way through a `write`, and then another thread closes that descriptor. The call returns a short count. Control: with no adoption (part of this case) all of it is written.

**Cause.** the first call held the file. The one for the rest (`sys/src/frozen/rest.rs`) has only the number.

**Seen.** since the fix of `failed-adoption-makes-write-deaf-to-signal`, which has the thread wait in `poll` first.

**Tried.** most refusals now come before the stop (`refused-adoption-disturbs-a-call`). For the others no fix is possible. The stop ends the call, and with it the kernel's hold on the file, and another thread may close the number before any new call begins. Only a spare descriptor could bridge that. A child would inherit it, and a cancellation or a `siglongjmp` would leave it open, so that the reader would wait for the end for ever.

**No fix is known.** If an adoption fails half way through a blocking transfer, and another thread then closes or replaces that descriptor, the call returns a short count. Linux does the same after `SIGSTOP` and `SIGCONT`. If the program does not check counts, adopt it while it computes.

**Natively.** [`natively-a-stop-cuts-a-write-to-a-closed-number`](natively-a-stop-cuts-a-write-to-a-closed-number.md) shows the same with Linux alone.

**Test.** `tests/bugs/cases/failed-adoption-cuts-write-to-closed-number`.
