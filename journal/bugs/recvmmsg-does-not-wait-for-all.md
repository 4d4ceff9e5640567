# `recvmmsg-does-not-wait-for-all`

**Found by** a model that fixed the bugs of processes.

**Showed.** A `recvmmsg` with `MSG_WAITALL` could not be adopted, and within a job each checkpoint or migration cut a message short.

**Cause.** The job took one answer of the origin's for a whole message.

**Fix.** It keeps the bytes of the present message in the call's progress, as `sendmmsg` does. The adoption's side is in `adopt-cuts-a-message-short`.

**Test.** `tests/bugs/cases/recvmmsg-does-not-wait-for-all`.
