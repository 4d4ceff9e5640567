# A pipe of packets halted the job

**Showed.** With input from a pipe made with `O_DIRECT`, the job halted and blamed another reader.

**Cause.** The new way of taking input expected one read to give all that was waiting.

**Fix.** Bytes are moved out of the real pipe by `splice`, and read until all have come.

**Test.** `tests/bugs/cases/pipe-of-packets-halts-the-job`.
