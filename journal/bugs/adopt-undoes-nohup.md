# adopt-undoes-nohup

**Showed.** A hang-up stopped the job of a program that had been started under `nohup`.

**Cause.** The proxy passed on every signal, and the launcher stopped for it.

**Fix.** The proxy drops `SIGHUP`, `SIGINT` and `SIGTERM` if the process ignored them.

**Test.** `tests/bugs/cases/adopt-undoes-nohup`.
