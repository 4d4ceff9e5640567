# Adoption cut a `pread` of random bytes short

**Showed.** A large `pread` or `readv` of `/dev/urandom` returned early, with its buffer half filled.

**Cause.** Only `read` and `getrandom` were made again.

**Fix.** So are `pread`, `readv`, `preadv` and `preadv2`.

**Test.** `tests/bugs/cases/adopt-cuts-pread-of-random-bytes-short`.
