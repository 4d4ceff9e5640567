# Adoption cut a `sendmmsg` short

**Showed.** A program was adopted half way through a blocking `sendmmsg`, which returned a short count.

**Cause.** The call was not among those that are finished, since its progress is more than one count.

**Fix.** The job is told how many messages have gone, and how much of the next. A failed adoption [has a fix of its own](failed-adoption-cuts-sendmmsg-short.md).

**Test.** `tests/bugs/cases/adopt-cuts-sendmmsg-short`.
