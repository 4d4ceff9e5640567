# `engines-deletion-passes-for-a-collectors`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** A collector is taking a job's results from a directory. An engine stops the job, and deletes a new, closed result there, which the command does not name. The same command ends with status 0, without it.

**Cause.** The engine's `unlink` and the collector's are the same call, on the same kind of file, at the same time.

**Before the fix.** No rule can tell them apart: this case's history is also that of a collector who takes both results. There the job must go on, and must not bring the result back to be shipped twice. Counting such a loss as an engine's was the rule once, and four of five stops beside a shipper lost their work ([`stop-beside-a-shipper-loses-its-work`](stop-beside-a-shipper-loses-its-work.md)). An output that the command names is now never taken to be collected.

**Fix.** By [the rule](../failures/all-as-it-was.md), an output that others have taken counts for the job's life, whoever took it. The same command is refused.

**Test.** `tests/bugs/cases/engines-deletion-passes-for-a-collectors`.
