# `recovery-beside-a-shipper-halts-the-job`

**Found by** a model that was fixing `join-beside-a-shipper-halts-the-job`, whose finder had foreseen it.

**Showed.** A shipper is removing results that the job has long closed. A worker is killed, and the job halts with 'No such file or directory'.

**Cause.** A restore finds each file, opens it several times later by its name, and failed if it had gone.

**Fix.** A closed file that goes from its proper name during a restore is taken to have gone just after it.

**Test.** `tests/bugs/cases/recovery-beside-a-shipper-halts-the-job`.
