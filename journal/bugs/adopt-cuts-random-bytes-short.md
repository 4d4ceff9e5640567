# Adoption left a buffer of random bytes half filled

**Showed.** A large `getrandom`, or read of `/dev/urandom`, returned early in the adopted program.

**Cause.** These give up when the thread is to stop, as a write to a pipe does.

**Fix.** The call is made again from its start, whether by the job or by the original. So is a read of `/dev/zero`.

**Test.** `tests/bugs/cases/adopt-cuts-random-bytes-short`.
